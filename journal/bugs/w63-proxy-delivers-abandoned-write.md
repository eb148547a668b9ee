# W63: behind a proxy, an abandoned write followed a later request

**Found by** an independent tester (a model) of takeovers.

**Symptom.** A proxy delays a write, and its client closes and reconnects. The write then replaced an acknowledged one over a unix socket or through the other gateway of a `--shared` disk, or followed a later read over TCP.

**Cause.** The proxy's kernel answers the gateway's test for a close. [One writer](../single-tcp-writer.md) was the default only for TCP, and only a write of the same gateway superseded a connection.

**Fix.** Behind a proxy, the end of the negotiation is the only time at which the client is known to have been open. A write is therefore refused, by closing its connection, if it would follow
an overlapping request of another connection since then, or another gateway's ownership. `nbd_multi_conn`, which turns this off and [cannot be safe](w4-abandoned-writes.md) behind a proxy, is opt-in for unix sockets too.

| problem | solution |
|---|---|
| Both sides of a live migration send the same bytes as an abandoned connection, and libvirt 9.0 cannot reconnect. | The gateway reads the name of a unix socket's peer. QEMU is no proxy, so its close is visible. An unknown peer counts as a proxy. |
| The first write through the gateway that does not own a shared disk would always be refused. | The negotiation ends only once the gateway has acquired the disk. |
| A paused gateway can miss a whole attachment of another one. | Skipped generations count as sharing, except for the exact skip of `metadata recover`. |
| 0.6.0 has told its unix clients `CAN_MULTI_CONN`. | They keep that mode through handovers, until they reconnect. |

Ordering the connections by age was rejected: a client can also abandon a new connection and continue on an older one.

**Open.** An NBD server inside `qemu-system` that exports the disk again is a proxy, and counts as direct. No safe rule was found. The forwarded requests use the guest's connection and look the same, the server
can start at any time, and every QEMU under libvirt has listening and accepted sockets. Counting all of QEMU as a proxy would pause each VM after a live migration with libvirt 9.0, which cannot reconnect.
The two runs of [W4](w4-abandoned-writes.md) apply: a guest's write after another client's write must succeed, and a forwarded, abandoned one arrives as the same bytes from the same process.
The [record of a reconnecting proxy](gateway3-1-resize-repeats-abandoned-write.md) does not help: the destination of a live migration opens the disk while the source still writes, so it would get `EIO`.
The expected failure is `test_write_that_qemu_system_forwards_follows_no_later_write`.

**Cost.** A client other than QEMU, `nbd-client` and `fio`, or any client over TCP, is disconnected when it writes bytes that another connection has requested, unless `nbd_multi_conn` is set. `nbdcopy` writes on one connection.
Opening a shared disk changes its owner. A connection beside others uses up to 512 KiB more. The gateway's unit no longer hides other users' processes. The handover format is 2, so a return to 0.6.0 needs a restart.

**Tests.** `test_proxied_connections.py`, `AccessedRangesTest`, `OverlapTest.WriteBehindAProxyDoesNotFollowTheWriteThatOvertookIt`.
