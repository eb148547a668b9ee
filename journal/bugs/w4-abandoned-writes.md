# W4: a closed connection's writes overwrote newer ones

**Found by** an independent test of NBD. The variants below were leads from reading.

**Symptom.** A client of a `--shared` disk was killed while `disk limit`, or a pause of its gateway, held its writes.
Its successor wrote through the other gateway. The first gateway then took the disk back and executed the old writes.

**Cause.** Closed connections were fenced only when another client connected to the same gateway, or began to write
over TCP. The client library did not know where a write came from. Three more cases had that effect, and all reproduced:

- The newer request came on a connection that was already open, on the same gateway.
- The abandoned writes came through vhost-user.
- `ApplyDiskView` completed held writes before it submitted the deferred requests. A request that a completion
  submitted overtook them, so an older write replaced a newer trim of the same connection.

**Fix.** One rule: a write may follow another party's request only if its own connection was open after that request
had arrived. `Requester::CheckOpenSince` answers that question for every transport.

- `RequestPipeline::ConfirmRequester` asks with the time at which the write's segments were handed over, because no
  earlier owner served after it. A write that loses its tenure before it is issued starts again.
- `ConnectionFence` asks with the arrival time of the latest overlapping request of the disk's other NBD connections.
  Reads count too, or an outcome that a client has seen could change.
- A vhost-user connection polls its socket for each write.
- Deferred requests are submitted before the generation begins.

Rejected: failing every queued write at a change of owner gives live clients errors in each migration. Cancelling
writes when the close event arrives misses a paused gateway, and a FIN behind unsent data. Probing at every
alternation of TCP connections would cost each write a delayed acknowledgement, hence the test for overlap.

**Cost.** Over TCP, a connection's first write after a change of owner, and a write that overlaps another connection's
recent request, can wait 40 ms. A disk with several connections keeps a log of 160 KiB. Each vhost-user write costs one
`poll`. A gateway still acquires the disk for an abandoned write, and then drops it. No format or protocol changes.

**Tests.** `test_abandoned_requests.py`, `nbd_connection_order_test.cc`, `regained_ownership_test.cc` and
`test_abandoned_vhost_user_requests.py`.

## A proxy (item 1.8): no fix is possible with `CAN_MULTI_CONN`

Two runs, with connection A through a proxy:

1. The client sends W on A, closes A, writes N on B and gets its reply. The proxy then forwards W.
2. The client keeps A open, writes N on B, gets its reply, and then sends W on A.

The gateway receives the same bytes and acknowledgements at the same times. NBD has no message that a client must
answer, with or without TLS, so nothing that the gateway sends can separate the runs, and a proxy may report the close
arbitrarily late. In run 2, `CAN_MULTI_CONN` and P2 require W to replace N. So it does in run 1. Closing older
connections when a new one opens would fix run 1 and break every client with several connections.
That mode is [opt-in](w63-proxy-delivers-abandoned-write.md).
