# KT16: mutations out of layer order gave wrong content over a lost leaf (partly open)

**Found by** the block store's crash test, and an audit (by a model) of relaxed tests.

**Symptom.** After a leaf was lost, a write below an earlier record of its block became visible. No case is known in which replication makes such a mutation.

**Cause.** One lost record stands for a whole layer group, and lies in its lowest layer. A mutation of a deleted layer replaced it, although the unknown record could be higher.

**Fix.** The store refuses that mutation (`CheckLayerOrder`). The leaf's summary, which is in the log, has the highest layer of its records, and now keeps it while the leaf has damage.
A mutation that ends within a layer group, below that layer, first reads the leaf, and fails if its group shows a lost record.

Replication needs no such mutation. The layers of an owner's writes only grow, so a write into the layer of a cancelled snapshot is at the highest layer, and is admitted.
Repair ends its installs between groups (`Repairer::ListReplacedParts`). If a replica did refuse a write, the owner would repeat it until the record is restored.

**What failed.** Keeping a lost record above such a write would make permitted, acknowledged writes unreadable.

**Without a lost leaf,** a write also became visible below a trim that left no tombstone, and below a record that compaction had moved down. The store now refuses such a write or trim if its change log
has the higher change in the same generation (`CheckChangeOrder`). A gateway holds the range lock of a request until all of its parts are stored, so within a generation the layers of one block only grow, and replication is never refused.

`RandomWorkload` now makes those writes and requires exactly these refusals. It accepts the refusal of `CheckLayerOrder` only over a lost record that the model has, and only in a replica that has had a higher layer. Its installs also begin within a layer group.

**What remains a rule for callers.** In each of these cases the store has the same input as for a request that it must serve. These wider refusals were rejected after reading the callers, and not built.

| case | why it is not refused |
|---|---|
| The change log has dropped the higher change, or the higher record was installed. | The store would have to refuse by the replica's highest layer. But a request that was withdrawn for lack of space returns in its old layer, after requests for other blocks in a higher one. It would wait for ever. |
| The higher change is of an earlier generation. | After `metadata recover`, an owner can continue below the layer of a trim that left no record. Its write must be visible. |
| The write lies below a lost record that was copied from another store. | That record has no highest layer. A write into the layer of a cancelled snapshot looks the same, and would wait for ever if the block has no other copy. |

The workload still omits writes below a dropped trim, and installs below a trim.

**Cost.** Such a mutation waits for a read of its leaves. A write below the highest layer of its generation scans that generation's changes.

**Tests.** `LostLeafTest.MutationBelowARecordOfALostLeafIsRefused`, `LostLeafTest.WriteInADeletedLayerReplacesALostRecord`, `CrashTest.MutationsInAnyLayerShowNoWrongContentOverLostLeaves` and `LayerOrderTest`,
with the expected failures `KnownBugWriteBelowAForgottenTrimBecomesVisible` and `KnownBugWriteBelowACopiedLostRecordBecomesVisible`.
