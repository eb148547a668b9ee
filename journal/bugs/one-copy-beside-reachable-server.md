# Writes got one copy although the gateway reached a second server

**Found by** an independent test of the core.

**Symptom.** A server without a replica of the gateway's disks was cut from the metadata servers only. A home died, and no other server
could be the spare. Writes were acknowledged with one copy (P7).

**Cause.** A server gets a tunnel only from a gateway that is connected to it, and a gateway connected only to the servers in its views.

**Fix.** A gateway that is connected to fewer than three servers also connects to the up to 16 that the leader has named, if it owns a
disk of two slots or a segment with one member. With two slots, the tunnel therefore exists before the failure.

**Cost.** Up to 16 more connections for each such gateway thread.

## Writes before the tunnel is open

With a larger ring, all of whose other servers had failed, writes had one copy until the tunnel was open.

**Fix.** Before it commits a write set of one server, the leader names up to 16 isolated servers to the owner, which contacts them. The change waits 3 s for a spare, or [longer](slow-tunnel-leaves-one-copy.md).

**Cost.** If such a server is dead or out of the owner's reach too, the failover or attach takes 3 s longer. A new field in the response to a heartbeat, from feature level 2.

A server that was silent until its expulsion does not get those 3 s; simulator seeds 44012187 and 44012281 showed that delay.

Nor does the bypass of a faulty member: a test showed that its exclusion ended meanwhile, so it rejoined and refused the write in a loop
(`RefusedTombstoneTest.WaitForATunnelDoesNotReadmitTheSpare`).

**Limit.** A shared disk that already has one member does not wait again at each change of owner.

**Tests.** `TunnelledSpareTest`, `ThirdServerTest.ServerWithoutAReplicaOrALeaderBecomesTheSpare`.
