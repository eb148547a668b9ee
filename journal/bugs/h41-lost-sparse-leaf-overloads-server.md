# H41: the restoration of a sparse leaf below many snapshots overloaded its server

**Found by** an independent tester (a model) of the block store.

**Symptom.** With 300 snapshots, the leader kept bypassing the server during the restoration, which would have taken 50 hours. Larger steps alone reduced that to about 100 s.

**Causes.**

1. The leaf has a lost record for each block and layer: up to 78 million. Restoration listed each of them several times.
2. If the lost records of one block nearly fill a leaf, its first rewrite divided it into leaves of a few blocks each.

**Fix.** A *lost run* is a range of blocks with equal records, of which some are lost and none has data. The repair and the scrub no longer list a run of over 4,096 records.
They fetch the other replica's index, cut the run at each of its records and zero runs, and at each change and cursor of either replica (`FindUniformEnd`).
`ResolveLostRecords` has no other input that depends on the block, so its result for the first block of a part holds for all, and one install applies it.
Each part is followed by a pause of four times its duration. A part that no replica can change is skipped and stays damaged, and the scrub of a peer skips the run too. A lost run is not divided into leaves, and stays in the log if it exceeds one.

The tester's case now takes about 5 s, without a bypass. With 510 snapshots it took 8 and 9 s on an overloaded machine, and the server was bypassed once in one of those two runs.

**Under load.** An independent tester (a model) of that fix used the damaged disk meanwhile. With 300 snapshots and 200 writes a second, the server was bypassed or declared down 19 times, and the leaf was not restored
45 s after the load. With 450 snapshots the server took 2.1 GiB.

| cause | fix |
|---|---|
| Each write split a page off the lost run, with 8 bytes for each block and layer. | A *uniform* `EntryArray` holds equal lost records without memory for each. Queries and the encoder take constant time for it. |
| A leaf was rewritten only after about 700 such writes, all pages in one step. | A damaged leaf is also rewritten, and so divided, at 4,096 page layers. |
| Leaves of under 1 MiB were evicted between the steps of their restoration, and decoded 16 at a time for each step. | The cache keeps a damaged leaf for 1 s if its size far exceeds that of its data records. |
| The resolution of a block took time by the square of its layers, in steps of 16,384 records. | It uses a binary search, and steps of 4,096 records. |

None of these changes a record or a format. These are the tester's cases, in one run each at a load average of 110 to 150 on 32 cores. The first figures are the tester's.

| case | bypassed or down | restored after the load | peak memory |
|---|---|---|---|
| one leaf, 300 snapshots | 19, now 0 | not in 45 s, now 8 s | 219 MiB, now 49 |
| all leaves, 300 snapshots | 14, now 1 | not in 45 s, now 18 s | 473 MiB, now 107 |
| all leaves, 30 snapshots | 5, now 0 | 30 s, now 10 s | 156 MiB, now 39 |
| all leaves, 100 snapshots, peer down | 6, now 0 | not in 45 s, now 18 s | 334 MiB, now 61 |

**What still takes time by the records.** A copy or a sync that transfers lost records; a run that the other replica has lost too; and a pass in which a spare only lowers the version bounds.
These proceed in bounded steps. With 450 snapshots, two lost leaves of 1 GiB and 6,000 writes in the peer's absence, that peer's sync took 14 s on an overloaded machine.
The expected failure `KnownBugEachHoleHasALostRecordForEachSnapshot` shows the number of records that causes it.

**Cost.** A large leaf with lost records stays in the cache for 1 s after its use, also beyond the cache's limit. A lost run takes up to 16 KiB of the log until it is restored.

**Tests.** `LostLeafTest.WritesOverALostLeafBelowManySnapshotsKeepItsPartsSmall`, `LostPageTest`, `LostRunRepairTest`, `LostRunTest`, `LostRecordsTest.UniformPartEndsAtEachDifferenceOfTheInput`, and `SparseLeafTest.LostLeafBelowManySnapshotsIsRestoredInFewSteps`.
