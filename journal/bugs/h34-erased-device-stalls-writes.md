# H34: a device with a paged index that reads zeros stalls writes

**Found by** an independent tester (a model) of the block store.

**Symptom.** After a running device was erased, writes waited for 57 s.

**Cause.** Without the superblock, an unreadable leaf counts as a temporary error, and the store refuses writes once 4,096 are pending. The device passed its tests, because it still stores new data.
Only the next scrub of the metadata rewrote the superblock.

**Fix.** The read of such a leaf has both superblocks rewritten. If the device stores them, the next attempt finds the leaf lost, and a peer restores it. Otherwise the device fails its tests, and is bypassed.

**Cost.** None.

**Test.** `PagedIndexDamageTest.ErasedDeviceDoesNotStallWrites`.
