# W2: zeroed blocks read as an old snapshot's data after a merge

Found by an independent test that checked recorded histories. Only version 0.4.0 has it.

## How it showed

A block has data in snapshot 1, a tombstone in snapshot 2 and data in the head. While a server is away, the block is zeroed and
snapshot 2 is deleted. After that server merges its spare, the block reads as the data of snapshot 1.

## Cause

A merge adds a tombstone only where the target has visible data in the layer below. The tombstone of the deleted snapshot hid that
data, so none was added. But no live layer saw that tombstone, and the install erased it. This happens only until the background
collection reaches the block, so it needs a large index.

## Fix

A merge replaces whole layer groups. The layer below is then live, and the records that it sees are never erased.
Syncs replace every layer, and `Zero` and compaction erase hidden records before they decide, so they were right.

## Cost

None.

## Tests

`tests/simulation/scenarios/merged_zeroing_test.cc`.
