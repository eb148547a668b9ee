# H37: a lost block made a failed restore permanent

**Found by.** Two independent testers (models), of takeovers and of clones and backups.

**Symptom.** A rollback or incremental import overwrote a block that was damaged on all copies, and then failed or got a signal.
Neither a repetition nor the undo succeeded, so the disk could never be attached again.

**Cause.** The undo copies from the undo snapshot, and cannot write a block that it cannot read. A repeated import began with such
an undo too.

**Fix.** A restore first reads the blocks that it will overwrite. It writes those whose former content is lost in its last step,
when all of its source has been read and signals are ignored. A repeated import undoes only what it will not overwrite anyway,
which also spares it the space for undoing its own trims. A block can still be lost after its overwrite, or a command can be
killed in its last step; `snapshot rollback --accept-data-loss` then undoes the restore with zeros for those blocks, and lists
them.

**Rejected.** Refusing to overwrite a lost block: a rollback is the way to repair one. Writing zeros without being asked: that is
a wrong answer where there was `EIO`. Dropping the head layer, or writing a record that reads as an error: either would restore
even the loss exactly, but needs a new operation in replication, spares and merges.

**Cost.** A restore reads as much of the disk as it writes, within the disk's limits, and keeps the new data of lost blocks in
memory. It also waits for a block
of the disk whose only intact copy is offline.

**Tests.** The first four tests of `test_restore_failures.py`, and
`test_import_that_is_killed_in_its_trims_is_repeated_in_a_full_cluster`.
