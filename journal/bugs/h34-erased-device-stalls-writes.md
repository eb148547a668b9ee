# H34: a device with a paged index that reads zeros stalls writes (open)

**Found by** an independent tester (a model) of the block store.

**Symptom.** The device is not bypassed, and writes wait for 57 s.

**Cause.** Without the superblock, an unreadable leaf counts as a temporary error. The store refuses writes once 4,096 are pending, but passes its tests.

**Tried.** No fix yet. A simulated drive that returns zeros for every read does not show the wait; an erased one does.

**Test.** The expected failure `PagedIndexBugTest.KnownBugErasedDeviceStallsWrites`.
