# A long NBD write starved behind shorter ones

**Found by** an independent test of the clients.

**Symptom.** Beside a connection that kept writes of 4 MiB in flight, a write of 32 MiB to the same disk never started.

**Cause.** `LargeWriteQueue::AdmitNext` skipped a write that did not fit its disk's budget, and admitted later writes of
that disk.

**Fix.** Only the writes of other disks overtake it.

**Cost.** None.

**Test.** `LargeWriteQueueTest.ShorterWriteOvertakesOnlyTheWritesOfOtherDisks`.
