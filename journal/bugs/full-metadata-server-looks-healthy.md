# A metadata server with a full file system looked healthy

**Found by.** An independent test of the fix for 2.17.

**Symptom.** The member never voted, but `status` showed no problem. Stopping another member then ended all commits.

**Cause.** The reply to a heartbeat needs no commit. Hung storage had the same effect, and the fix for 2.17 made it common.

**Fix.** A member whose commit has lasted six election timeouts says so in its replies, and is reported as not voting. As the
leader it hands over, and it is chosen as no successor.

**Cost.** One optional field.

**Tests.** `HungStorageTest.FollowerWhoseCommitHangsIsReportedAsNotVoting` and `LeaderWhoseCommitHangsHandsOverAndIsReported`.
