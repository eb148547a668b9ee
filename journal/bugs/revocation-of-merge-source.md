# `credential revoke` cut off the spare of a merging replica

**Found by.** An independent test of the operators' commands, as a lead.

**Symptom.** The revocation succeeded without `--force`, and reads of unmerged blocks waited.

**Cause.** `CheckCopiesRemain` took a `merging` replica for a whole copy.

**Fix.** It counts only together with its spare.

**Cost.** None.

**Tests.** `DeferredMergeTest.CredentialOfTheSpareIsNotRevoked`.
