# A stopped spare hid the writes of a lost survivor

**Found by** an independent test of the operators' tools.

**Symptom.** A server failed, and later its spare. The survivor wrote alone, and was lost with the metadata. After
`metadata recover --accept-data-loss`, the first two merged and served overwritten data.

**Cause.** An [earlier fix](recovery-overlooks-only-server.md) exempted an incomplete newest replica beside a complete older one, assuming a merge
whose spare was missing. A stopped spare or syncing replica beside a bypassed one looks the same, and then the survivor is missing.

**Fix.** The exemption is removed. Exempting all but spares would have left the case of a syncing replica.

**Cost.** A merge that loses its spare together with the metadata needs `disk recover`, which combines the two replicas.

**Tests.** `RecoveryEvidenceTest.SegmentWaitsIfTheLostSurvivorWroteAfterItsSpareStopped`, and
`SlowMergeEvidenceTest.DiskRecoveryCombinesAMergingReplicaAndTheSurvivor` for the cost.
