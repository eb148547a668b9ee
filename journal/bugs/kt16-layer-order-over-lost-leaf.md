# KT16: mutations out of layer order gave wrong content over a lost leaf

**Found by** the block store's crash test, and an audit (by a model) of relaxed tests.

**Symptom.** After a leaf was lost, a write below an earlier record of its block became visible. No case is known in which replication makes such a mutation.

**Cause.** One lost record stands for a whole layer group, and lies in its lowest layer. A mutation of a deleted layer replaced it, although the unknown record could be higher.

**Fix.** The store refuses that mutation (`CheckLayerOrder`). The leaf's summary, which is in the log, has the highest layer of its records, and now keeps it while the leaf has damage.
A mutation that ends within a layer group, below that layer, first reads the leaf, and fails if its group shows a lost record.

Replication needs no such mutation. The layers of an owner's writes only grow, so a write into the layer of a cancelled snapshot is at the highest layer, and is admitted.
Repair ends its installs between groups (`Repairer::ListReplacedParts`). If a replica did refuse a write, the owner would repeat it until the record is restored.

**What failed.** Keeping a lost record above such a write would make permitted, acknowledged writes unreadable.

**What remains a rule for callers.** A lost record that was copied from another store carries no highest layer. Without a lost leaf too, a write below a higher record becomes
visible once compaction has moved that record down, or below a trim that left no tombstone.

**Cost.** Such a mutation waits for a read of its leaves.

**Tests.** `LostLeafTest.MutationBelowARecordOfALostLeafIsRefused`, `LostLeafTest.WriteInADeletedLayerReplacesALostRecord` and `CrashTest.MutationsInAnyLayerShowNoWrongContentOverLostLeaves`.
