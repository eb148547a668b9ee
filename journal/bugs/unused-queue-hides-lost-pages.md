# An unused queue hid the pages that a migration had lost

**Found by** an independent test of the clients.

**Symptom.** The source's gateway stopped after QEMU had stopped a disk's used queue, and before its unused one. The guest ran on the
destination, where completed reads held the buffers' old content, and it stored that.

**Cause.** QEMU 7.2 collects the dirty log only after the last queue's reply, but always copies the used rings. Each queue got its
stop mark at its own stop, and an unused queue needs none, because it looks like one after a reset.

**Fix.** All queues of a device get their marks when the last one stops. QEMU stops them in one call, so the guest cannot free a ring
in between. The marks are the same, so destinations of earlier releases need no change. Marking unused queues too would have refused the
VMs of such sources.

**Left.** The loss is still missed in two cases:

- The gateway is killed between the last mark and its reply. Marks after the reply would race with QEMU's copy, and with a guest that frees its rings.
- The gateway ends between the stops of two disks, and the guest has never used the second. [W15](w15-incomplete-migration.md) says why
  one device cannot wait for another. Linux reads every disk's partition table, but firmware need not.

**Tests.** `DestinationRefusesADeviceWhoseUnusedQueueWasNotStopped`. The expected failures are `KnownBugLostPagesAreMissed...`.

**Superseded.** [These VMs no longer migrate](../vhost-user-migration.md), which removed this case and its tests.
