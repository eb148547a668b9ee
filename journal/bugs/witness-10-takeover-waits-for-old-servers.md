# witness-10: during an upgrade, one dead machine stopped a disk

**Found by** an independent tester (a model) of witnesses. It was a regression of the fix of [W61](w61-adopted-write-has-one-copy.md).

**Symptom.** The metadata servers were upgraded, and the storage servers ran 0.6.0. A gateway and one storage server failed with a write in flight. The takeover never ended.

**Cause.** It waited for a second copy of the tail, which a server of 0.6.0 refuses to make.

**Fix.** Only servers of 0.7.0 make it wait. Without a second one, it continues with one copy of the tail, as 0.6.0 does, unless an offline replica can replay it.

Waiting would break P4, U1 and the cases that `docs/promises.md` lists as needing no operator.

**Cost.** W61 remains until a second reachable storage server is upgraded.

**Test.** `AdoptionDuringUpgradeTest.TakeoverDoesNotWaitForTheirCopy`. Below feature level 4, `AdoptedWriteTest` and `AdoptionWithTwoServersTest` upgrade their storage servers, because only those cause a wait.
`OneUpgradedServerCopiesIt` covers mixed servers, and `KnownBugDamageLosesAWriteThatNoOlderServerCopies` is the expected failure of the cost.
