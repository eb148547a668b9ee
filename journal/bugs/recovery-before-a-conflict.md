# A metadata recovery hid a conflict that its backup lacked

**Found by** an independent test of the fix for conflicting histories, and from its leads.

**Symptom.** After a rollback without a witness, the metadata was lost before a backup had the record of the absent peer.
`metadata recover` succeeded. The peer became current and lost its acknowledged writes, and `status` had no `writes_missing`. The same
happened after the conflict had been reported, if the peer restarted. A conflict that had been given up returned with an older backup.

**Cause.** Only the global state had the version at which the peer's generation ended.

**Fix.** The recovery derives every conflict anew, from the replicas' watermarks and three sources of that version: its backup; the
entries of `AbsentReplicas`, which the segment's stores now keep with their disk records; and the change logs of the newest replicas.
The logs alone would not do, because they are trimmed after re-mirroring. The records alone would not either: a gateway can hand a store
the view before the leader's update arrives, and earlier versions stored none. Below feature level 2 the state cannot hold a conflict,
so the command refuses and names the device.

| lead | result |
|---|---|
| a second conflict after one was given up | Real, if the replica failed again during its sync: the old entry prevented a new one. It is now replaced. |
| `disk recover` of another segment | It resets only unavailable segments. But a later `metadata recover` applied the disk's reset to all, which would have hidden the conflict. It no longer does for a segment with one. |
| the deletion of a snapshot | It frees only that snapshot's blocks on the kept replica. The conflicting writes stay. |

**Cost.** While a segment has an entry, each change of its config also sends the disk record. Two fields, in the stored record and in the inventory.

**Tests.** `ConflictRecoveryTest`, `ConflictRecoveryDuringUpgradeTest` and `AbsentReplicasTest`, which failed before. The reproduction script passes.
