# clients3-1: `qemu-nbd` repeated the abandoned write that the gateway had refused

**Found by** an independent tester (a model) of the clients.

**Symptom.** `qemu-nbd` with `reconnect-delay` pauses. Its client sends a write, closes, and writes the block again through the gateway. When `qemu-nbd` continued, the first write replaced the acknowledged one.

**Cause.** The gateway [refuses a write](w63-proxy-delivers-abandoned-write.md) by closing the connection. This proxy hides that close too: it reconnects, and repeats the write on a connection that no request has overlapped.

**Fix.** `qemu-nbd` and `qemu-storage-daemon` on a unix socket get `EIO`, which QEMU does not repeat, and stay connected. A close after the error would let the proxy send its other abandoned writes on a new connection.
For the same reason, a write with an unknown outcome after a takeover now gives them `EIO`.

**Open.** Over TCP, the gateway cannot tell such a proxy from a VM, which needs the close. After a gateway restart, there is no old connection to compare with. In both cases the repetition has the same bytes as
a write that a live client awaits, so no rule of the gateway can refuse only the first. The expected failure is `test_write_that_qemu_nbd_repeats_follows_no_later_write[tcp]`.

**Cost.** [Until such a proxy is restarted](gateway3-2-reader-fails-qemu-nbd-writes.md), its writes fail for the bytes that another client has requested, and for all bytes once another gateway has owned the disk. `nbd_multi_conn` turns that off, with the protection.

**Test.** `test_write_that_qemu_nbd_repeats_follows_no_later_write[unix]` and `test_qemu_nbd_gets_an_error_after_a_write_through_another_gateway`.
