# clients5-4: `qemu-nbd` repeats its own writes in another order (open)

**Found by** an independent tester (a model) of the clients.

**Symptom.** The gateway hangs. A client of `qemu-nbd` with `reconnect-delay` sends W, closes, and writes N to the same block through the same proxy. The gateway is killed and restarted. N is acknowledged, and the block then holds W.

**Cause.** After reconnecting, QEMU's NBD client repeats its unanswered requests in another order: N, and then W.

**No fix is possible in the gateway.** Two runs, in each of which the killed gateway has read neither request:

1. The proxy's client sends W, closes, and sends N. The proxy repeats N and then W.
2. The client sends N, closes, and sends W. The proxy sends them in that order, as it does if W arrives while it reconnects.

The new gateway receives the same bytes, and the last write must win in run 2 (P2). Failing both overlapping writes would need them to be in flight together, but the proxy can send W after the reply to N.
Refusing every overwrite of a proxy's own data would fail its ordinary use. The proxy must order the requests of a closed client before those of the next one.

**Test.** The expected failure `test_write_that_qemu_nbd_repeats_follows_no_later_write_of_that_proxy`.
