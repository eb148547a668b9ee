# adoption-1: a takeover waited although an offline home could replay the tail

**Found by** an independent tester (a model) of takeovers. It was a regression of the fixes of [W61](w61-adopted-write-has-one-copy.md) and [H57](h57-takeover-waits-for-offline-replica.md).

**Symptom.** During an upgrade from 0.6.0, the gateway and one home crashed and restarted. Reads waited until a third server was upgraded.

**Cause.** The spare answered the seal, so the offline home was not sealed. The spare ran 0.6.0 and refused to copy the tail, and below feature level 4 no member can replace it.

**Fix.** After an attempt has ended without a second copy of the tail, the next ones seal every replica. Beside a member before 0.7.0, the first one already seals the offline replicas. The home then needs only an ordinary replay, which 0.6.0 supports.

**Cost.** Such a takeover waits for slow offline replicas, and may need a second attempt.

**Test.** `AdoptedWriteTest.OfflineReplicaReplaysItIfNoMemberCanCopyIt`.
