# Metadata servers did not reach each other while 2,600 nodes connected

**Symptom.** With 1,000 servers, empty metadata servers stayed `unreachable`, and did not become voters until the nodes had
registered. `leader_load --empty-followers` reproduced it: after 18 s none had answered the leader.

**Causes.**

1. A member closed a connection that had been silent for 1 s, also one that waited for its TLS handshake. The next one was
   again the last in the peer's queue, so no member connected while that queue was longer than 1 s.
2. The queue was that long because only `petal metadata recover` started the handshake workers. The daemon never did,
   although [an earlier entry](../batched-failover.md) credits them.

**Fix.** A connection that the peer's kernel has accepted waits 10 s longer, and the daemon starts the workers.
`StormTest.PaxosConnectionWaitsBehindAQueueOfHandshakes` covers the first.
