# W59: a merge freed the last intact copy of a block

**Found by** an independent tester (a model) of takeovers.

**Symptom.** A block has undetected damage on server B. An overwrite reaches only A, and A crashes with the gateway. The spare copies B's
damaged record, and B crashes. A returns, and merges the spare's records under the seal. The block then reads `EIO` for good.

**Cause.** A keeps the data that the abandoned write replaced until its gap closes. A sync closed it only after the `BlockRepairer` had made a
pass, which restores damaged records from that data. Both kinds of merge and the salvage of `disk recover` closed it without one.

**Fix.** `CloseReplicaGap` ends every sync and merge, and first restores the damaged records from the replaced data. A salvage, whose gap the
recovered config closes, restores them in the same way.

**What does not work.** Adding the sync's wait to the merge. The `BlockRepairer` runs only for a member of the write set, and a replica that
merges under a seal is `offline`, so the wait would end at once. A sync under a seal had that defect after a restart.

**Cost.** A merge that copies damage ends only after one pass of the `BlockRepairer` and a heartbeat, if the replica is in the write set.

**Test.** `MergedOverwriteTest`. Its sealed case fails without the fix. The deferred case passed before too, because the repair won the race.
