# A deposed owner's watermark made a stale segment serve after a recovery

**Found by** an independent test of the operators' tools.

**Symptom.** After `metadata recover --accept-data-loss`, a segment rightly awaited `disk recover`. A restart of its former gateway, or a detach,
made it serve old data with health `ok`.

**Cause.** The recovery expresses its doubt by an untrusted incarnation. A final watermark is a witness without any trusted replica. It proves
where a generation ended, but not that the lost devices had no later one.

**Fix.** It is no witness for a config with that incarnation. Starting such a config in a new generation also worked, but a running owner's
detach then failed. The mark is lost if the replica's store is also rolled back before `disk recover`.

**Cost.** Such a segment always needs `disk recover`.

**Test.** `RecoveryEvidenceTest.WatermarkOfADeposedOwnerDoesNotConfirmADoubtfulReplica`.
