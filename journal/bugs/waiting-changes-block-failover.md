# Changes that waited blocked every failover

**Found by** an independent review, from reading.

**Symptom.** 4,096 segments wait for the lease of a paused gateway, and a server dies. Other disks stall until that lease ends.

**Cause.** `HasRoomForBatch` admitted no change while 3,840 were under way.

**Fix.** Segments that their owner reports as stuck may exceed that limit, by about 1,024 changes. **Cost.** The memory of those changes.

**Test.** `ManyChangesTest.ChangesThatWaitForALeaseBlockNoFailover`.
