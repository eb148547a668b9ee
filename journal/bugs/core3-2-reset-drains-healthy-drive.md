# core3-2: one controller reset drained a healthy drive

**Found by** an independent tester (a model) of the core. The fix of [store-2](store-2-read-outage-drains-device.md) had covered only short queues.

**Symptom.** A drive hung for 0.5 s, failed its 128 reads in flight once, and then worked. It counted as many damaged blocks, and was drained.

**Cause.** A failed read of one block was never repeated, and the probe of the superblock succeeded, because the reset was over.

**Fix.** If another read has failed since its start, a failed read of one block is repeated once, as the blocks of a longer read are. So a reset counts at most one block.
A drive that keeps failing a part of its reads still counts them.

**Cost.** Bad sectors that are read concurrently are read twice.

**Test.** `BlockStoreTest.ReadsThatAResetFailsTogetherAreRepeated`.
