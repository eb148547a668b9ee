# cut-3: a new port of a server behind a partition has no tunnel

**Found by** an independent tester (a model) of the fix of [core5-1](core5-1-own-address-refused.md), on real processes. The bug is older than that fix.

**Symptom.** A storage server is cut from all metadata servers, and reaches the leader through a gateway's tunnel. It restarts with a higher `threads`, so that an intact device moves to a port that no registered device has.
That device stays `down` until the partition ends, and `status` advises replacing it. If a segment's other server fails, its requests wait (P4). No answer is wrong.

**Cause.** Each thread asks only the gateways that are connected to its own port for a tunnel (`StorageNode::ListTunnelProxies`). Gateways connect only to registered addresses, so the new port has none.

**Not fixed.** There was no time for an attempt. The new thread could use the tunnel of a sibling thread, or a registered thread could announce its siblings' ports. A restart with the earlier `threads` avoids the wait.

**Test.** None. The simulator has one thread per server. A test on real processes, with proxies in front of the metadata servers, showed the bug in 7 of 13 runs and timed out in the others, so it was not kept.
