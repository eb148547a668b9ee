# witness-8: an accepted rollback stopped the next recovery

**Found by** an independent tester (a model) of the witnesses. Keeping the verdict of a rollback on the device caused it; 0.6.0 is not affected.

**Symptom.** After `metadata recover --accept-data-loss` beside a rolled-back device, the next recovery reported the same rollback, however much later.
With `--accept-data-loss`, every detached disk then needed `disk recover`.

**Cause.** The device records the incarnation of its verdict, which counted as unknown to the state if it exceeded `trusted_since`. A recovery assigns the incarnation `trusted_since` + 1.

**Fix.** That incarnation counts as known too, if the store's record has reached it.

**Cost.** None.

**Test.** `RecoveryWitnessTest.RollbackThatARecoveryHasAcceptedDoesNotStopTheNextOne`.
