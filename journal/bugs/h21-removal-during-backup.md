# H21: `server remove` during a metadata backup aborted the leader

**Found by.** An independent test of the leader.

**Symptom.** The leader exited with `std::out_of_range`.

**Cause.** `BackupWriter::ChooseStore` looked up the rack of a server that had got its copy and been removed
since.

**Fix.** A removed server shares no rack. The removal causes the next backup, which restores three copies.

**Cost.** None.

**Tests.** `BackupWriterTest.ServerIsRemovedBetweenTwoCopiesOfABackup`.
