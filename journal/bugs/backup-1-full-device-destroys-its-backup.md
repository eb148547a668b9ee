# backup-1: a full device destroyed its backup of the global state

**Found by** a review (by a model) of [operator-2's fix](operator-2-recovery-loses-confirmed-command.md), which caused it. It was shown on a simulated device only.

**Symptom.** A backup of several chunks (over 256 KiB) replaced the first chunk of the earlier one, and then found no space. The leader went on to the next device, so a full cluster could lose every backup.

**Cause.** That fix let full devices take small backups, but only a single value is replaced atomically. Each chunk was also admitted by itself, so a backup could be refused after the earlier one was deleted.

**Fix.** The first chunk decides. The earlier backup is deleted only if the whole new one fits beside it. Otherwise a backup of one chunk overwrites it, and a larger one is refused.

**Cost.** A device that could hold the new backup only in place of the earlier one keeps the earlier one. Writes of clients can still take the space between two chunks; the other copies then remain, or are replaced whole.

**Tests.** `BackupChunkTest.RefusedBackupKeeps...`, both of which fail without the fix.
