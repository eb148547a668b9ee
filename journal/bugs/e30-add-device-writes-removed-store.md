# E30: `server add-device` wrote to a removed store before it refused it

**Found by** an independent tester (a model) of the block store.

**Symptom.** Commit blocks of the refused device changed.

**Cause.** Only the leader knows that a store was removed, and it learned the store's UUID from the registration, which follows the first commit.

**Fix.** The leader's `open_device` request lists the UUIDs of the removed stores. The server compares them after it has read the store, and before its first write.
The registration still refuses the store if either node runs 0.6.0.

**Cost.** That request grows by 35 bytes for each store that was ever removed.

**Test.** `test_add_device_leaves_a_removed_store_unchanged`.
