# witness-4b: a recovery served an old image of a detached disk

**Found by** an independent tester (a model) of the witnesses. It is a variant of [W64](w64-recovery-without-gateway.md).

**Symptom.** A server acknowledged a write alone, and the disk was detached. The metadata was lost, and that server returned from an image on a rebooted machine.
`metadata recover` succeeded beside the running gateway, and the disk had old data, with health `ok`.

**Cause.** A gateway deleted its watermarks once the global state had recorded them, so only the lost state had them.

**Fix.** The gateway retains the highest durable version of each segment in host memory, under the ID of the installation, and reports them only to a recovery.
A segment that lacks one waits for `disk recover`. They also survive a restart, and a reboot after a clean stop.

**Rejected.** Comparing only the gateway's last epoch with those of the devices. A third server that has kept running hides the images of the other two.

**Cost.** Up to 1 MiB of host memory, for 32,768 segments; beyond that, the disks with the lowest IDs are dropped. A gateway does not learn of the deletion of a detached disk, so those count too.

**Tests.** `DetachedDiskTest`, and the two `HostWatermarksTest` cases with `Retained` in their names.
