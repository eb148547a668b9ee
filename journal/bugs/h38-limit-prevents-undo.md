# H38: a rate limit prevented the undo of a rollback

**Found by.** An independent tester (a model) of clones and backups.

**Symptom.** `SIGTERM` to a rollback under `disk limit --bandwidth 2M` left it unfinished.

**Cause.** The undo ignores signals, so `--timeout` bounds each of its requests. They waited in the rate limiter behind up to 32
MiB of abandoned requests.

**Fix.** That timeout no longer counts the time in which requests wait for the disk's limits. Readers and writers also
send no further request while one waits for those limits, so the undo starts at once. It still obeys them.

**Cost.** None.

**Tests.** `BackupCommandTest.SignalUndoesARollbackWhoseLimitExceedsTheTimeout` and
`SignalEndsARateLimitedRollbackWithoutABacklog`.
