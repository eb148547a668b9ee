# gateway3-1: after `disk resize --reconnect`, `qemu-nbd` repeats an abandoned write (open)

**Found by** an independent tester (a model) of the gateway's fixes. 0.6.0 has it too.

**Symptom.** `qemu-nbd` with `reconnect-delay` pauses, and its client abandons a write. The resize closes the proxy's connection, and the client writes the block again through the gateway. The first write then replaces the acknowledged one.

**Cause.** The fix of [clients3-1](clients3-1-proxy-repeats-refused-write.md) avoids only the closes of a refusal. After any other close, the proxy's new connection has no record of the other clients' requests.

**Tried.** Nothing yet. The resize could skip such a proxy, or the record could outlive the connection for as long as the proxy's process runs.

**Test.** The expected failure `test_write_that_qemu_nbd_repeats_after_a_resize_follows_no_later_write`.
