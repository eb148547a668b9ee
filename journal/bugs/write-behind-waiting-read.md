# A waiting read blocked the overwrite that would have ended its wait

**Found by** an independent test of replication.

**Symptom.** A read waited for an absent replica, because one of its blocks was damaged or held an abandoned write. Writes to that block, and to the read's
intact blocks, waited too, even after the reader had disconnected.

**Cause.** A request overtook only one with a stuck segment, and never a part that was still pending on its own blocks.

**Fix.** After 1 s, a write also overtakes a read that every replica has refused. The refused parts on its blocks are withdrawn, and the whole read is repeated after the write. Leaving
them pending was rejected: they could return a write that only one replica has yet.

**Cost.** The read can return the data of a write that was sent after it, while it was pending. NBD and virtio-blk allow that, and the simulator's checker does too,
if every current replica has refused a read meanwhile (`ReadOvertakingTest`).

**Open.** A write of a part of such a block waits for the same replica, and overlapping requests still wait behind it
(`KnownBugReachableBlockWaitsBehindAPartialWriteOfADamagedOne`).

**Test.** `DamagedReadTest.WritesDoNotWaitBehindAReadThatWaitsForAnIntactCopy`.
