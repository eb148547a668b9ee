# An idle second gateway made the owner's writes fail

**Found by** an independent test of the clients.

**Symptom.** The owner of a `--shared` disk lost its network for 5 s while a server rejoined. Its writes in flight failed with `EIO`,
although the other gateway had no client.

**Cause.** The leader revoked the silent owner so that repair could proceed. Every attached gateway acquired a disk without an owner, which
ended the first one's tenure. A release for lack of space had the same effect.

**Fix.** Without a request, only the gateway of the last tenure acquires a shared disk, or one that was attached while it had no owner.
The second case was missing at first. Another test found that a snapshot then waited for a reattached owner
(`SharedOwnerTest.ReattachedOwnerAllowsASnapshotWithoutARequest`).

**Cost.** Such a disk can stay without an owner. The other gateway's first request then waits for a handover, as it does otherwise.

**Test.** `SharedOwnerTest.IdleGatewayDoesNotTakeADiskThatIsRevokedForRepair`.
