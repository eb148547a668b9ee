# H41: the restoration of a sparse leaf below many snapshots overloads its server (open)

**Found by** an independent tester (a model) of the block store.

**Symptom.** With 300 snapshots, the leader keeps bypassing the server, by extrapolation for 50 hours.

**Cause.** The leaf has a lost record for each block and layer, and they are restored a block at a time.

**Tried.** No fix yet.

**Test.** The expected failure `SparseLeafBugTest.KnownBugLostLeafBelowManySnapshotsIsRestoredBlockByBlock`. It shows the slow restoration, but not the bypass, because the simulator has no CPU time.
