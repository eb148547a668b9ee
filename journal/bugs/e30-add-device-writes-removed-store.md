# E30: `server add-device` writes to a removed store before it refuses it (open)

**Found by** an independent tester (a model) of the block store.

**Symptom.** Commit blocks of the refused device change.

**Cause.** The store is opened, which commits, before it is identified.

**Tried.** No fix yet.

**Test.** The expected failure `test_add_device_leaves_a_removed_store_unchanged`.
