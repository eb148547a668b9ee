# gateway3-2: one reader fails the writes of `qemu-nbd` until it is restarted (open)

**Found by** an independent tester (a model) of the gateway's fixes. The fix of [clients3-1](clients3-1-proxy-repeats-refused-write.md) has caused it; 0.6.0 does not have it.

**Symptom.** `qemu-nbd` or `qemu-storage-daemon` serves a disk from its unix socket. After one `nbdinfo --map`, or one open through a second gateway of a `--shared` disk, all its writes get `EIO`. `status` reports no problem. No data is wrong.

**Cause.** A refusal no longer closes that connection, and the close was the only reset of the refused ranges. QEMU does not replace an open connection.

**Tried.** No fix. Closing again only after reads was rejected: the proxy would then repeat all its abandoned writes, also those that an acknowledged write has followed.
The fix of clients3-1 stays, because lost data is worse than an error. `nbd_multi_conn` gives the behaviour of 0.6.0.

**Test.** The expected failure `test_qemu_nbd_writes_after_a_reader_has_left`.
