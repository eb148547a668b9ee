# clients-4: a clone's rollback kept the data of its recovered parent

**Found by** an independent tester (a model) of the clients.

**Symptom.** A clone's snapshot has a whiteout in a hole of the parent. The clone writes and trims that hole, and `disk recover --include-clones` gives the parent data there.
`snapshot rollback` succeeded, but the disk showed that data instead of the snapshot's zeros.

**Cause.** As in [clones-1](clones-1-increment-ignores-recovered-parent.md), the list of changes reports a tombstone as zero, and the rollback skipped the trim of such a range. So did the undo of a restore.

**Fix.** It skips a trim only where the disk's extents, which include the parent's, show a hole. The list of changes has no other caller.

**Cost.** One more pass of extent queries over the zeroed ranges.

**Test.** `CloneRollbackTest.RollbackHidesTheParentDataThatATombstoneShows`.
