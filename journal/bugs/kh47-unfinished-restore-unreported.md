# KH47: nothing reported the disk of a killed restore

**Found by.** An independent reviewer (a model) of the documents.

**Symptom.** A killed rollback or incremental import left its disk unattachable. `status` showed at most a gateway that was down,
with a remedy that did not help.

**Cause.** The reservation is intended: the disk holds a mix of two contents. It had no problem kind.

**Fix.** `status`, the events and the metrics report `restore_unfinished` once the restore's gateway is not connected. A command
now registers its gateway before it begins the restore, so that neither this report nor a second command takes it for dead. The
disk still waits for the operator to repeat or undo the restore.

**Rejected.** An automatic undo: the leader is never on the I/O path, and the disk is attached to no gateway that could copy the
blocks.

**Cost.** None.

**Tests.** `test_block_that_is_lost_after_its_overwrite_does_not_lock_the_disk`. The wait is the expected failure `KnownBugDiskOfAKilledRollbackWaitsForAnOperator`.
