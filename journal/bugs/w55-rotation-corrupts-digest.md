# W55: a rotation of snapshots gave an increment a wrong digest

**Found by.** An independent tester (a model) of clones and backups.

**Symptom.** `disk export --since` succeeded while older snapshots were deleted and renamed. The increment's own base refused it,
and the wrong digest was recorded for later increments.

**Cause.** The export took the digest of an earlier snapshot from a listing, and then attached a snapshot of that name.

**Fix.** It attaches first, which prevents deletion and renaming, and takes the digest from a later listing. The other commands
were checked for the same order: a rollback, a diff and a full export already read a snapshot's properties after attaching it.

**Cost.** One more listing for an export whose base has no digest.

**Tests.** `BackupCommandTest.RotationOfOlderSnapshotsAtAnyTimeDoesNotChangeADigest` pauses the export at every 0.2 ms.
