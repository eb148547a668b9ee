# After `metadata recover`, a repeated delete destroyed a disk whose creation had overlapped it

**Found by** an independent tester (a model) of the commands.

**Symptom.** `disk create` arrived while `disk delete` with an ID waited for its commit. After a recovery, the repeated deletion deleted the new disk.

**Cause.** The creation looked for unsaved requests only on arrival, when the deletion was not yet applied.

**Fix.** It looks again after its own commit, and withholds its success until a backup has the deletion's key. That covers either order of arrival.
Under a new leader, the retry of a creation with an ID also waits for the first backup.

**Rejected.** Waiting for requests in progress: a detach can wait for a fence without limit, and the deletion can arrive second.

**Cost.** One backup for such a creation, or for the repetition of a creation whose object a request with an unsaved ID has removed. If every device is too full
for a backup, both fail with `unavailable`.

**Not covered.** If the leader also changes between the creation's commit and that backup, the retry of a creation without an ID succeeds at once. The key is then
unsaved until the new leader's first backup, which starts after 10 s. Making that retry wait would fix it, but changes the timing of commands without an ID, and was not tried.

**Tests.** The `Overlap` cases of `RequestIdTest`. `KnownBugRetryOfAnOverlappingCreationWithoutAnIdSkipsTheBackup` is an expected failure.
