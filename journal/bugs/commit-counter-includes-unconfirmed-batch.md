# A store that dropped a damaged batch counted as rolled back

**Found** after the fix of [W3](w3-damaged-last-batch.md). Commit `bb87971` names no finder.

**Symptom.** Recovery dropped the last batch for damage, and the store then counted as rolled back.

**Cause.** The reported commit counter included a batch that was durable but not yet confirmed. The leader takes a lower counter for a rollback.

**Fix.** `GetCommitCounter` counts only confirmed batches.

**Test.** `LastBatchTest.CommitCounterExcludesABatchThatRecoveryMayDrop`.
