# 2.4: a spare that the owner never contacted was no witness

**Found** during development, as a limit of the design. It broke P4.

**Symptom.** The survivor and the owner fail after a sealed bypass or a rejoin, before the owner has contacted the spare. The
bypassed server returns with every write, and the segment still waits for the survivor.

**Cause.** The leader forgot how far the writes had got at the seal.

**Fix.** A member that joins under a seal gets that bound as `sealed_version`. Every later write needs that member, so the higher of the bound and its position
is a requirement. A bypassed replica that was rolled back does not meet it, even if the rollback is undetected. The member itself is trusted like any witness.
While the owner is absent, a rejoin is a sealed change. When a spare is replaced, the bound is the owner's watermark. See [the design](../joint-copies.md).

An independent test of this fix restored the member to an undetected image from before its join, and got old data. A registration now clears the bound unless
the device has recorded the update of the join (`ReplacedSpareTest.ImageFromBeforeTheJoinIsNoWitness`). An undetected image from between that update and the owner's
first request is what a power loss leaves, so it falls under the limit of P6, like an image from just after that request.

**Cost.** One version in the member's entry, from feature level 2, and one round trip to the owner when a spare is replaced.

**Open.** If the owner was lost with a write that only the survivor has, the bound includes it, and the segment waits. The reachable nodes are then in the same state
as after an acknowledged write and an undetected rollback of the bypassed replica. Serving both needs the survivor's tail on the spare, which is in no config during the seal.

**Tests.** `UncontactedSpareTest`, whose `KnownBugUnacknowledgedWriteOfTheSurvivorIsAwaited` is the expected failure, and
`ManyUnreachableServersTest.LastOfSuccessiveUnreachableSparesIsAWitness`.
