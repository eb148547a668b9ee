# After `metadata recover`, a repeated delete destroyed a disk whose creation had overlapped it

**Found by** an independent tester (a model) of the commands.

**Symptom.** `disk create` arrived while `disk delete` with an ID waited for its commit. After a recovery, the repeated deletion deleted the new disk.

**Cause.** The first fix of [W50](w50-recovery-forgets-request-ids.md) made a creation wait for a backup if the leader knew of such a deletion. It did not know of one
that was in progress, or that an earlier leader had applied.

**Fix.** That of W50: the deletion's key reaches each device before the new disk's record does. The retry of a deletion was also confirmed by the
stores of the newer disk, so that a recovery could bring the deleted one back. It now waits for a backup.

**Cost.** As for W50.

**Tests.** The `Overlap` cases of `RequestIdTest`.
