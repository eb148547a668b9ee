# A migration hid a stopped vhost-user device from `status`

**Found by** an independent test of the clients.

**Symptom.** `vm_device_stopped` ended when a migration began, although the disk still hung. If the migration completed, the destination got the base 0.

**Cause.** Any message counted as QEMU's start of the connection, and `GET_VRING_BASE` answered 0 for a queue that the connection had never seen.

**Fix.** Only `SET_OWNER` or a queue's start counts. An unknown queue gets an empty reply, after which QEMU takes the used index.

**Test.** `test_device_that_qemu_has_not_started_is_reported_and_prevents_a_migration`.
