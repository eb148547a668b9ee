# E7: a pause during a migration fails writes that wait for space (open)

**Found by** an independent tester (a model) of vhost-user.

**Cause.** The gateway sees the same messages for a pause and for the end of the migration. The table of requests in flight does not
migrate, so `KeepsRequestsAtStop` fails such writes in both cases.

**Why it is open.** The waiting heads could travel in the unused part of the used ring. The source and the destination would then both hold
the write, and the source must never repeat it after the VM has left. That is not built. The guest gets an error, and no wrong data.

**Test.** `KnownBugPauseDuringAMigrationKeepsAWriteThatWaitsForSpace`, an expected failure.
