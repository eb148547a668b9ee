# KT16: mutations out of layer order give wrong content over a lost leaf (open)

**Found by** the block store's crash test, and an audit (by a model) of relaxed tests.

**Symptom.** After a leaf is lost, a write below an earlier record of its block becomes visible. With mutations in any layer, 8 of 1,500 seeds differ from the model.
No case is known in which replication makes such a mutation.

**Cause.** One lost record stands for a whole layer group. The store cannot tell a permitted write into a deleted snapshot's layer from one below an unknown record.

**Tried.** An install that ends within a group kept a lost record above itself. With only that order allowed again, 7 of 5,000 seeds still differed from the model, for a reason that is not known. The change was dropped.
Keeping a lost record above such a write was rejected: it would make permitted, acknowledged writes unreadable.

**Test.** The expected failure `LostLeafBugTest.KnownBugWriteBelowARecordOfALostLeafBecomesVisible`.
