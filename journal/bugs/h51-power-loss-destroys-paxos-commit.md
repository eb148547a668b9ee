# H51: after a site power loss, no metadata server started

**Found by** an independent tester (a model), who checked the use of SQLite against its documents.

**Symptom.** The power loss destroys the request in flight of each metadata device. Each member then reports that its log lacks a commit.

**Cause.** By default SQLite assumes "powersafe overwrite", and appends a commit to the page in which the previous one ends.

**Fix.** The files are opened with `psow=0`, so a commit is padded to the next 4 KiB boundary. The last part of that padding is not synchronized, and 0.6.0 wrote none, so
a recovered WAL can still end within a sector. Each start therefore empties the WAL by a checkpoint.

**Rejected.** `SQLITE_FCNTL_POWERSAFE_OVERWRITE`: the unix VFS caches the property when the file is opened.

**Other assumptions.** A checkpoint writes whole pages that the synchronized WAL still holds. The WAL's header is rewritten only after such a checkpoint. A destroyed
`FILE-commits` counts as 0.

**Cost.** One more frame of 4 KiB for each commit.

**Tests.** `SqliteTableTest.PowerLossThatDestroysThePagesOfACommitKeepsTheEarlierOnes`. `DetectsACommitThatADamagedWalFrameRemoves` damaged the last frame, which is now
padding, so it damages the one before.
