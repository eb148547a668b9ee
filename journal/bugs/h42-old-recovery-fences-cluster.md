# H42: the `metadata recover` of an older release stopped every disk

**Found by** an independent tester (a model) of upgrades.

**Symptom.** The command of 0.5.0 fences the devices of a cluster at feature level 3, and writes a state that its own daemon cannot read.

**Cause.** Only the leader compared a peer's level with the cluster's, and a recovery has no leader.

**Fix.** A store refuses every recovery request from a peer below the level that it has recorded, and logs why. The old command reports those devices as silent.

**Cost.** None.

**Test.** `test_recovery_of_an_older_release_fences_no_device`.
