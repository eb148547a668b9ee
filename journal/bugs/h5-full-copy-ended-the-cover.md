# H5: a returned server that copied everything could no longer merge its spare

Found by independent tests of replication and of recorded histories.

## How it showed

The survivor's change log overflows during an outage. The absent server returns and starts a full copy, and the survivor fails. The segment
waited, although that server and the spare held every write.

## Cause

A full copy overwrites `gap.base` and `copy_cursor`, and so forgets that the uncopied blocks are the segment's content at the old base.

## Fix

While the config has a spare, such a replica runs a delta sync of all blocks instead. Its gap stays, so the existing merge applies. No rule of
the seal changes: a delta may always copy more blocks than it must. The Spin model has this choice too.

## Cost

That copy logs one change for each batch. At feature level 0 a delta cannot resume, so a full copy is used, and the segment waits as before.

## Test

`JointCopyTest.ReplicaThatCopiesEverythingStillMerges`.
