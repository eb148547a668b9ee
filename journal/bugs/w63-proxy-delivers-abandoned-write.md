# W63: behind a proxy, an abandoned write follows a later request (open)

**Found by** an independent tester (a model) of takeovers.

**Symptom.** A proxy delays a write, and its client closes and reconnects. The write then replaces an acknowledged one over a unix socket or through the other gateway of a `--shared` disk, or follows a later read over TCP.

**Cause.** The proxy's kernel answers the gateway's test for a close. [One writer](../single-tcp-writer.md) is the default only for TCP, and only a write of the same gateway supersedes a connection.

**Tried.** Only a design. For unix sockets, `nbd_multi_conn` must become opt-in. A handover from 0.6.0 compares that setting, and many tests and `petal bench` write on several connections. For the other two
cases, the gateway sees the same bytes from an abandoned connection as from a live writer beside a reader, or from the source of a migration. It would have to close the older connection at its next overlapping
write, and after a change of owner. QEMU would reconnect and repeat the write, but a client without reconnection would fail beside any reader.

**Test.** The expected failure `test_write_that_a_proxy_delays_follows_no_later_request`.
