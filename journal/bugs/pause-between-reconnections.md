# A VM that is paused between the reconnections of its disks cannot be restored

**Found by** an independent test of the clients.

**Symptom.** After a gateway restart, a VM was paused when QEMU had reconnected only some of its vhost-user disks. Its saved state was complete, but refused.

**Cause.** The connected disks get stop marks, and the others idle marks. An [interrupted stop](idle-mark-hid-lost-pages.md) leaves the same mixture.

**Why it is open.** The source could give the later disks stop marks too. An idle disk gets no message when the VM resumes, though, so such a mark
could outlast the pause and hide lost pages. That was not built. Resuming the VM once before the save avoids the refusal.

**Test.** `KnownBugPausedVmWithBothMarksIsRefused`, an expected failure.

**Superseded.** [These VMs no longer migrate](../vhost-user-migration.md), which removed this case and its tests.
