# W17: a snapshot held part of a write that succeeded

**Found by** an independent test of NBD.

**Symptom.** The partitioned owner of a `--shared` disk had an unfinished write. It was forced and snapshotted within
2 s. The write succeeded, and the snapshot held only some of its stripes.

**Cause.** The gateway got its new generation and the pending snapshot in one view. `SetGeneration` sent the unfinished
parts again in the head layer, above the cut, while the finished parts were below it.

**Fix.** With a pending snapshot, a generation begins in that snapshot's layer. The cut then waits for those writes as for
any other. The same path serves a gateway that regains a disk after releasing it for lack of space. While the disk has
no owner in between, the leader already refuses snapshots.

**Cost.** None.

**Test.** `RegainedOwnershipTest.SnapshotThatArrivesWithTheGenerationHoldsAllOfAnUnfinishedWrite`.
