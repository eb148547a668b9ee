# A gateway crash during QEMU's reconnection stops a vhost-user device (open)

**Found by** an independent test of the clients.

**Symptom.** The device stays stopped beside a healthy gateway. `status` advised a pause and resume, which crashed QEMU.

**Cause.** In QEMU 7.2, a failed `vhost_dev_init` clears the device but leaves it `connected`. No later connection initializes it, and a resume starts it as it is.

**Why it is open.** QEMU no longer reads that socket, so no message can help. The gateway sees the same silence as after a disconnection
in a pause. Only QEMU's log tells them apart, and the remedy in `status` now says so.

**Test.** `test_vm_continues_after_a_gateway_crash_during_its_reconnection`, an expected failure.
