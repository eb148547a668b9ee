# A metadata recovery hides a conflict that is not yet known (open)

**Found by** an independent tester (a model) of the fix for conflicting histories.

**Symptom.** After a rollback without a witness, the metadata is lost before the peer returns. `metadata recover` without a backup
succeeds. The peer becomes current and loses its acknowledged writes, and `status` has no `writes_missing`.

**Cause.** Unconfirmed: the record of absent replicas is probably lost with the metadata. No fix was tried, and there is no test.
