# H4: after an orderly shutdown, disks waited for the server that stopped last

**Found by** an independent test of deployment.

**Symptom.** The gateway and then the servers are stopped in turn. The last server does not start again, and its segments wait.

**Cause.** Each stop was a bypass. The last one left the survivor alone in the write set, so nothing could show that it took no writes. Earlier ones
left spares that [were no witnesses](2.4-spare-without-owner-contact.md).

**Fix.** The last witness besides the survivor leaves only under a seal, which makes its replacement a witness. While the owner is not connected to the leader,
it stays unless another server replaces it or it is expelled. See [the design](../joint-copies.md).

**Cost.** Replacing any failed spare takes a seal. With only one usable server, an owner that returns needs the metadata servers before it can write. A stopping server
that is not bypassed exits after its handover timeout.

**Limit.** While the owner is connected, the last server must take its writes alone (P4). If that server and the owner's watermarks are then lost, the reachable nodes
are in the same state whether or not it acknowledged a write, so the segment must wait.

**Test.** `OrderlyShutdownTest.DiskServesWithoutTheServerThatStoppedLast`.
