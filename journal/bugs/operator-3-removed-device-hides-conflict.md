# operator-3: a removed device that returns with missing writes is erased (open)

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a wrong `server trust` of an old image, its peer's device is removed, and later returns. Its later writes are deleted, and `writes_missing` is not reported.

**Cause.** By reading, `GlobalState::RemoveStore` drops the store's `absent_replicas`.

**Tried.** No fix yet.

**Test.** The expected failure `RemovalBugTest.KnownBugRemovedDeviceReturnsWithUnreportedWrites`.
