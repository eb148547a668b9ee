# H41: the restoration of a sparse leaf below many snapshots overloads its server (open)

**Found by** an independent tester (a model) of the block store.

**Symptom.** With 300 snapshots, the leader keeps bypassing the server during the restoration. That took 50 hours by extrapolation, and now takes about 100 s.

**Cause.** The leaf has a lost record for each block and layer: up to 78 million. Restoration lists each of them several times.

**Tried.** A step of the repair or the scrub now takes up to 16,384 lost records instead of 256. A profile then showed 84% of the time in decoding the leaf again for each step, so a leaf of over 1 MiB stays in the cache for 1 s after its use.
The work still grows with the holes of the leaf. A fix must resolve lost records by ranges.

**Cost.** The cache can exceed its limit by such leaves.

**Tests.** `SparseLeafTest.LostLeafBelowManySnapshotsIsRestoredInFewSteps`, and the expected failure `LostLeafBugTest.KnownBugEachHoleHasALostRecordForEachSnapshot`. That shows the cause, but not the bypass.
