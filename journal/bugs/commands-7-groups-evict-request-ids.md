# commands-7: large group snapshots pushed request IDs off the devices

**Found by** an independent tester (a model) of the commands. It is what remained of [W50](w50-recovery-forgets-request-ids.md).

**Symptom.** 400 snapshots of a group of 64 disks follow a deletion within one backup interval. After `metadata recover`, the repeated deletion can destroy a newer snapshot: 8 of 40 did.
On devices below 128 MiB, ordinary commands had the same effect.

**Cause.** `RequestTable::WriteChanges` kept the newest records that fit one block. Nine such groups fill one, every device hashes alike, and nothing starts a backup.

**Fix.** A device omits no key. If a value exceeds its block, the oldest groups lose their lists of changed disks, which leaves them smaller than an ordinary record. If that is not enough, as on a
small device, the value takes more blocks. A device that cannot write it writes no later disk record, as before.

A recovery cannot check the effect of such a group, so it marks the request as undone. Its repetition still succeeds while all of its snapshots exist, which is that check.

**Rejected.** A backup once the table overflows: it can fail or come too late, so the invariant would depend on timing. Complete records in any number of blocks: a recovery would hold up to 3.5 MB for each device.

**Cost.** After a recovery, the repetition of such a group is refused if no backup has it and one of its snapshots has been deleted. A completely full device below 128 MiB can fail to confirm a command until it has a free block.

**Tests.** `RequestIdTest.LargeSnapshotGroupsEvictNoKey` and `SmallDeviceRequestIdTest.LaterRequestsEvictNoKey`.
