# E6: a resize can fail to reach a vhost-user guest (open)

**Found by** an independent test of vhost-user.

**Symptom.** The guest keeps the old size after a gateway restart during a pause, or after a resize between a save and its restore.

**Cause.** In the first case QEMU 7.2 uses the new connection without initializing it, so the gateway has no back-end channel. In the
second, QEMU has read the new size at its own start, and `vhost_user_blk_handle_config_change` interrupts the guest only if the size differs from that.

**Why it is open.** The first case has no message that the gateway could send. For the second, the gateway could report a false size
and then the true one, but the guest might act on the false one.

**Test.** `test_resize_reaches_a_guest_that_was_paused_during_a_gateway_restart`, an expected failure.
