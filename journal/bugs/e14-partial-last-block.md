# E14: a lost partial last block could not be rewritten

**Found by** an independent test of requests.

**Symptom.** On a disk whose size is no multiple of 4,096, every write, zeroing or trim of a damaged last block failed.

**Cause.** No request covers that block wholly, so `ReadEdges` always read it first.

**Fix.** Disks only grow, so the bytes beyond the end are zeros. A request that covers the block up to the end reads
nothing. The size is that of the owner's present view, because the disk may grow while a request waits.

**Cost.** None.

**Test.** `RefusedWriteTest.DamagedPartialLastBlockCanBeReplaced`.
