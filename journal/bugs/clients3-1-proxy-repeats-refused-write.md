# clients3-1: `qemu-nbd` repeated the abandoned write that the gateway had refused

**Found by** an independent tester (a model) of the clients.

**Symptom.** `qemu-nbd` with `reconnect-delay` pauses. Its client sends a write, closes, and writes the block again through the gateway. When `qemu-nbd` continued, the first write replaced the acknowledged one.

**Cause.** The gateway [refuses a write](w63-proxy-delivers-abandoned-write.md) by closing the connection. This proxy hides that close too: it reconnects, and repeats the write on a connection that no request has overlapped.

**Fix.** `qemu-nbd` and `qemu-storage-daemon` on a unix socket get `EIO`, which QEMU does not repeat, and stay connected. A close after the error would let the proxy send its other abandoned writes on a new connection.
For the same reason, a write with an unknown outcome after a takeover now gives them `EIO`.

[gateway3-1](gateway3-1-resize-repeats-abandoned-write.md) extends this to every other close, including a gateway restart.

**Open: over TCP, no fix is possible.** Two runs, in each of which W is unanswered when the gateway closes connection A, and another client then writes N to the same block:

1. The peer is a VM. It reconnects and repeats W, which its guest still awaits. W must succeed, as after every live migration and gateway restart over TCP.
2. The peer is `qemu-nbd`, whose client has closed. It reconnects and repeats W, which must not replace N.

Both programs use QEMU's one NBD client, so the gateway receives the same bytes. TCP names no process, and a credential names only the gateway. `EIO` in both runs would fail the VM's write
instead. Only an operator's declaration could separate them. The expected failure is `test_write_that_qemu_nbd_repeats_follows_no_later_write[tcp]`.

**Cost.** Until such a proxy is restarted, its writes fail where [another client has written](gateway3-2-reader-fails-qemu-nbd-writes.md). `nbd_multi_conn` turns that off, with the protection.

**Test.** `test_write_that_qemu_nbd_repeats_follows_no_later_write[unix]` and `test_qemu_nbd_gets_an_error_after_a_write_through_another_gateway`.
