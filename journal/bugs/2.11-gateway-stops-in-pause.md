# 2.11: a gateway that stops while a vhost-user VM is paused stops its device (open)

**Found** during development, in [QEMU's source](../vhost-user.md#what-qemu-72s-source-showed), and reproduced.

**Symptom.** The gateway stops during a pause, and returns after the VM has resumed. The guest's requests wait until the next pause and resume.

**Cause.** In QEMU 7.2, a disconnection while the device is stopped removes the socket's handlers. QEMU reconnects, but does not start the device.

**Why it is open.** QEMU sends nothing that the gateway could answer. `status` reports `vm_device_stopped` with the remedy.
[H11](h11-second-gateway-restart.md) removed one way in which the gateway itself caused such a disconnection.

**Test.** `test_device_serves_after_a_gateway_restart_that_began_in_a_pause`, an expected failure.
