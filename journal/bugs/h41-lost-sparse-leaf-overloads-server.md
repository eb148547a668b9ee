# H41: the restoration of a sparse leaf below many snapshots overloaded its server

**Found by** an independent tester (a model) of the block store.

**Symptom.** With 300 snapshots, the leader kept bypassing the server during the restoration, which would have taken 50 hours. Larger steps alone reduced that to about 100 s.

**Causes.**

1. The leaf has a lost record for each block and layer: up to 78 million. Restoration listed each of them several times.
2. If the lost records of one block nearly fill a leaf, its first rewrite divided it into leaves of a few blocks each.

**Fix.** A *lost run* is a range of blocks with equal records, of which some are lost and none has data. The repair and the scrub no longer list a run of over 16,384 records.
They fetch the other replica's index, cut the run at each of its records and zero runs, and at each change and cursor of either replica (`FindUniformEnd`).
`ResolveLostRecords` has no other input that depends on the block, so its result for the first block of a part holds for all, and one install applies it.
Each part is followed by a pause of four times its duration. A part that no replica can change is skipped and stays damaged, and the scrub of a peer skips the run too. A lost run is not divided into leaves, and stays in the log if it exceeds one.

The tester's case now takes about 5 s, without a bypass. With 510 snapshots it took 8 and 9 s on an overloaded machine, and the server was bypassed once in one of those two runs.

**Still open under load.** An independent tester (a model) of the fix used the damaged disk meanwhile. With 300 snapshots and 200 writes a second, the server was bypassed or declared down 19 times, and the leaf was not restored
45 s after the load. Reads alone, or 30 snapshots, also showed it; with 450 snapshots the server took 2.1 GiB. The machine was overloaded, but the undamaged control had no such event. Each write splits a page of the lost run,
and `LeafWriter::TryRewrite` encodes an entry for each block and layer in one step. The expected failure `KnownBugEachHoleHasALostRecordForEachSnapshot` shows that number of records, but not the stall.

**What still takes time by the records.** A copy or a sync that transfers lost records; a run that the other replica has lost too; and a pass in which a spare only lowers the version bounds.
These proceed in bounded steps.

**Cost.** A leaf of over 1 MiB stays in the cache for 1 s after its use, also beyond the cache's limit. A lost run takes up to 16 KiB of the log until it is restored.

**Tests.** `LostRunRepairTest`, `LostRunTest`, `LostRecordsTest.UniformPartEndsAtEachDifferenceOfTheInput`, and `SparseLeafTest.LostLeafBelowManySnapshotsIsRestoredInFewSteps`.
