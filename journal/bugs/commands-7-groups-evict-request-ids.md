# commands-7: large group snapshots push request IDs off the devices (open)

**Found by** an independent tester (a model) of the commands. It is what remains of [W50](w50-recovery-forgets-request-ids.md).

**Symptom.** 400 snapshots of a group of 64 disks follow a deletion within one backup interval. After `metadata recover`, the repeated deletion can destroy a newer snapshot: 8 of 40 did.

**Cause.** `RequestTable::WriteChanges` keeps the newest records that fit one block. Nine such groups fill one, every device hashes alike, and nothing starts a backup.

**Tried.** Nothing yet. The leader could start a backup once the records since the last one exceed a fraction of the smallest table.

**Test.** None.
