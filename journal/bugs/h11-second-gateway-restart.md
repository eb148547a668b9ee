# H11: two gateway restarts without a leader stopped a vhost-user disk for good

**Found by** an independent test of vhost-user.

**Symptom.** The disk stalled on a healthy cluster, and pausing and resuming the VM crashed QEMU.

**Cause.** `SocketDirectory::Open` listened on every old socket before the gateway knew its attachments. QEMU connected,
and blocked in `GET_FEATURES`. If a connection ends before the device has started, QEMU 7.2 never installs its socket
handlers again.

**Fix.** A vhost-user socket file has the sticky bit, and the next process listens on it only once it can serve the
disk. QEMU is refused until then, and its monitor and guest keep running. NBD clients still wait in the backlog.

**Cost.** None. The first start after an upgrade finds sockets without the bit, and behaves as before.

**Test.** `test_vm_continues_after_two_gateway_restarts_without_a_leader`.
