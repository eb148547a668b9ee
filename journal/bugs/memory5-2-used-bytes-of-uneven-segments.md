# memory5-2: `disk list` reports used bytes that the disk never had (open)

**Found by** an independent tester (a model) of memory use and reports.

**Symptom.** An idle disk holds one stripe of 262,144 bytes. While one of its servers is down, `disk list` reports 133,153. A restart or a move changes the value for about 5 s. An evenly filled disk stays exact.

**Cause.** `StoreReports::EstimateReplicaBytes` takes the mean of all reported current replicas, and the report multiplies it by the segment count. A segment with one reported replica has half the weight of the others.

**Considered, not implemented.** A heartbeat has one sum for each disk and store, so the leader cannot weight single segments.

- Keeping the last report of a server that is down counts its segments three times once they are copied, and hides later writes.
- Keeping the last value while the disk is degraded breaks the bound of 5 s.
- A store could weight each replica by its segment's count of current replicas. That needs a new field, because `SpaceLedger` plans with the present sums, and is still wrong while reports from before and after a change are mixed.
- An exact value needs the bytes of each segment in the heartbeats. That changes the protocol and the leader's memory use, and was not attempted.

**Test.** `UnevenDiskUsageTest.KnownBugUsedBytesChangeWhileAServerIsDown`.
