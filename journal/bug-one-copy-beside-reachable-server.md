# Writes got one copy although the gateway reached a second server

**Found by** an independent tester (a model) of the core.

**Symptom.** A server without a replica of the gateway's disks was cut from the metadata servers only. A home died, and no other server
could be the spare. Writes were acknowledged with one copy (P7).

**Cause.** A server gets a tunnel only from a gateway that is connected to it, and a gateway connected only to the servers in its views.

**Fix.** A gateway that is connected to fewer than three servers also connects to the up to 16 that the leader has named, if it owns a
disk of two slots or a segment with one member. With two slots, the tunnel therefore exists before the failure.

**Cost.** Up to 16 more connections for each such gateway thread.

**Open.** With a larger ring, all of whose other servers have failed, writes have one copy until the tunnel is open. A server outside
the 16 is not found.

**Test.** `ThirdServerTest.ServerWithoutAReplicaOrALeaderBecomesTheSpare`.
