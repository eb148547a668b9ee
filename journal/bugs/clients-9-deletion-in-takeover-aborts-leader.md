# clients-9: the leader aborts when a disk is deleted during its takeover

**Found by** an independent tester (a model) of the clients. [W61's fix](w61-adopted-write-has-one-copy.md) caused it, so no release has it.

**Symptom.** A gateway dies with a write that only one server has. `disk delete` runs before `disk detach` has returned, and the leader aborts. Each new
leader repeats the takeovers, so the deletion of eight such disks ended the metadata majority. No data was lost.

**Cause.** A seal keeps its facts across its waits. Every rule used to run directly after a check that the segment still exists, but the new rule that
adds a member for the tail ran after the seal itself, and its choice of a server looked the disk up.

**Fix.** `RuleRunner::RunRule` gives no result for a deleted segment, so a caller needs no check of its own. The other lookups of the seal and catch-up stages
were read, and tolerate a deletion. **Cost:** none.

**Test.** `DeletionInTakeoverTest.LeaderContinues` deletes at nine times, with two and three copies. Without the fix, it aborts at 150 ms with two copies.
