# H7: the target of a move was no source of a merge

**Found by** an independent test of recorded histories. A spare that starts to copy (2.6) had the same effect.

**Symptom.** A server stops while its segment moves, so the target takes the place of a spare. The survivor fails, the server returns, and the segment waits.

**Cause.** A copy replaced the target's records in all layers, and so erased the tombstones of its run. A merge from it would have lost trims, and was refused.

**Fix.** A replica that started empty copies only below its own records (`Gap::keeps_run_records`). While another replica merges from it, it is
a spare and copies nothing. See [the design](../joint-copies.md).

An independent test of this fix found [H5](h5-full-copy-ended-the-cover.md) again beside such a source. A full copy now keeps its gap beside any other member that is not current.

A part of a batch that a newer write replaces is now logged too. Otherwise a peer that never received that write would miss the block in its delta.

**Cost.** One flag on the device, from feature level 2. A merge from such a source may also transfer the blocks that it had copied.

**Tests.** `JointCopyTest.TargetOfAMoveIsTheSourceOfAMerge` and `TargetOfAMoveKeepsTheTrimsOfItsRun`.
