# During the wait for a stopped owner, `status` advised a recovery with data loss

**Found by.** An independent tester (a model) of the witnesses.

**Symptom.** Two rebooted replicas [waited for their owner](km3-images-beside-stopped-owner.md). Half of the time, `status` advised `disk recover --accept-data-loss`, although `server trust` ends that wait without loss.

**Cause.** The retries alternate between a batched readmission and a sealed change. Only the latter finds out that a witness is missing, and each refused readmission erased that result.

**Fix.** A refused readmission keeps it. The next sealed change replaces it.

**Cost.** None.

**Test.** `StatusNamesTheMissingOwnerDuringEveryRetry`.
