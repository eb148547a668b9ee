# witness-20: two old images served if the second one registered during the seal

**Found by** an independent tester (a model) of the witnesses. It is a gap in [KM3's fix](km3-images-beside-stopped-owner.md); 0.6.0 never waits.

**Symptom.** Both replicas returned from images on rebooted machines, and their owner was killed. A forced attachment began a seal on the first server, and the second registered before that had answered. The disk then read old data.

**Cause.** `awaits_owner_witness` was computed only at the start of an attempt, when the second store still counted as intact. The attempt then refreshed the facts of its stores, but not that flag, and accepted the pair.

**Fix.** `UpdateStores`, through which every stage refreshes those facts, also sets the flag. It never clears it, so only a new attempt, which has the present watermark, accepts that the owner has restarted.

**Cost.** None beyond KM3's wait.

**Test.** `RegistrationDuringSealTest` has 30 delays of the second server's start, of which 2 failed without the fix.
