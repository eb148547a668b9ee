# An idle disk's old idle mark let a guest run with lost pages

**Found by** an independent test of the clients.

**Symptom.** A running VM had a busy disk, and an idle one with [idle marks](w21-paused-vm-saved-state.md) from an earlier gateway restart.
That gateway died after a migration had stopped the first disk. QEMU lost the dirty log, every ring had a mark, and the guest ran.

**Cause.** The source cannot tell an idle guest from a paused one, which QEMU migrates without a stop. So it cannot clear those marks.

**Fix.** A complete save stops all devices or none. `GuestMarks` joins a VM's devices by their memory file, and the destination refuses a VM that has both kinds.

**Cost.** A paused VM with disks on two gateways, of which one has restarted, is refused too; resume it before migrating.

The check at first missed disks on [two destination gateways](marks-on-two-gateways.md).

**Test.** `DestinationRefusesAStoppedDeviceBesideOneWithAnIdleMark`.

**Superseded.** [These VMs no longer migrate](../vhost-user-migration.md), which removed this case and its tests.
