# Block store: a dense log with checkpoints inside it

## Problem

A lone durable 4 KiB write may cost one round of writes, one flush and 2.2 device bytes per byte.
The index may take 2.5 GiB per TiB, restart 5 s per TiB, and a checkpoint must neither pause I/O nor
need free space on a full device.

## Options

Only the chosen design was built. The others were rejected on paper, so their numbers are arithmetic.

| option | why not |
|---|---|
| One padded log block per batch | The data and that block already cost 2.0. To keep a 2 GiB/TiB checkpoint under the remaining 0.2, the log between checkpoints must be 10 GiB/TiB, and restart reads it. |
| Log and checkpoints in blocks from the data allocator | On a fragmented device, recovery follows pointers one block at a time, and a full device needs a reserve anyway. |
| A separate checkpoint area, written in the background | Needs copy-on-write of the index or a second format, and a rule for when the log fills first. |
| **Chosen:** a dense log whose partial last block travels in a rotating commit block, with checkpoint images as log records that mutations pay for | One format and one parser; a write takes 68 log bytes. Costs a fixed 1.8% of a 1 TiB device and 6% of a small one, and metadata has its own limit. |

The index is a B-tree of 512-block pages. Each layer of a page has a bitmap and a packed array of
8-byte entries. Tombstones are bits, and identical pages of them are one node.

## Traps

- Recovery verifies the last batch's data, including blocks that the same batch replaced. If those
  were reusable once the batch is durable, a torn next batch would make an acknowledged one look
  torn. Frees therefore wait one more batch.
- A checkpoint that restarted after each crash would fill the log with abandoned images. Its cursor
  is in the commit block.
- Found by the seeded test, about once in 350 seeds: `Install` assumed that it frees all blocks in
  its range, but a damaged record can keep one, so usage exceeded the capacity.

## Measurements

`build/blockstore_test --gtest_also_run_disabled_tests --gtest_filter='*Measure*'`, on a 32-core AMD
EPYC virtual machine that other work kept at a load average of 15 to 40. The device is in memory and
discards data, so times are CPU time alone. They are single runs and vary by a factor of two. Byte
counts are exact. Writes are random and 4 KiB unless stated.

| measure | result |
|---|---|
| heap per block, 128 GiB written densely | 8.7 bytes (2.2 GiB/TiB) |
| thin 200 GiB disk, 1% and 9% written | 68 and 14.7 bytes |
| 100 snapshots, each of 1% of the blocks | 27 bytes |
| device bytes per byte, batch of 1, 8, 32 | 2.02, 1.26, 1.05 to 1.18; a running checkpoint adds up to 0.14 (arithmetic) |
| CPU per write, batch of 32 | 0.9 µs sequential; 3 to 8 µs over 128 GiB |
| CPU per write, batch of 1 | 9 to 12 µs |
| `Zero` and `DeleteReplica` of a full 6.25 GiB segment | 2 to 5 ms and 1 to 3 ms |
| device writes per write, batch of 32 | 0.08 fresh; 0.77 at 85% full after three overwrites |
| log read by a restart | 2.4 to 4.4 GiB/TiB |

| change | before | after |
|---|---|---|
| Cache each block's top layer in pages with many layers: head read with 100 snapshots (3.4 to 3.5 µs with none) | 8.5 µs | 4.5 µs |
| Sort replayed writes by block, with two small inlinings and a faster copy in the test device: restart at six points of the checkpoint cycle, 128 GiB | 12 to 32 s/TiB | 4.9 to 19 s/TiB, median 8.3, under twice the machine load |

## Misses

- **Restart** is above 5 s/TiB. A profile put loading the images and rebuilding the allocator at
  about 4 s/TiB on one thread; the rest is replay. The first guess, 150 ns per replayed write, was
  wrong by ten times, because of cache misses in the B-tree.
- **Merging on a fragmented device** is poor. After uniform overwrites at 85%, free blocks are
  scattered, and filling the emptiest 2 MiB region first still gives about 1.4 blocks per data
  write. Longer runs need compaction, which costs device bytes. It is not built.

## Tests

`crash_test.cc` compares the store with a record-by-record model through kills, power losses,
crashes during recovery, full devices, lost and misdirected writes and bit flips. 15,000 seeds of
each of its two tests passed (240,000 recoveries in the first), and 1,000 or more under ASan and
UBSan. Each of nine planted bugs failed the committed tests:

| planted bug | first caught by |
|---|---|
| no flush | a scenario test |
| frees reused one batch early | seed 109 |
| frees reused under a read | seed 2 |
| last batch's data not verified | seed 0 |
| no flush at the start of `Open` | seed 6 |
| no commit block at the end of `Open` | seed 43 |
| reads ignore pending data | seed 0 |
| checkpoint cursor ignores removed changes | seed 10 |
| replay applies an unfinished checkpoint's images | seed 0 |
