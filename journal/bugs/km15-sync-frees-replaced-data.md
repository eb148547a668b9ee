# KM15: a sync that lacks space frees the last spare copy of a block

**Found by** an audit (by a model) of relaxed tests.

**Symptom.** A nearly full replica returns with an abandoned trim. Its sync frees the replaced data, and the block is then damaged on the only current replica. The block is lost.

**Cause.** The sync needed the space of the replaced data, and the store could only free all of it at once. It did so after one read of the source.

**Fix.** The store frees single locations, with the record `kReleaseLocations`. At first it frees only the data that the source no longer has. Each install then frees the blocks
whose data it has just stored again, and is admitted without further space. So the replica always has one of the two.

Taking the replaced location back into the index was rejected: that data is unverified, and the sync holds a verified copy.

**Cost.** The record needs format version 4, so the defect remains below feature level 4. A sync on such a device installs 16 to 32 blocks at a time.

**Tests.** `RevertedTrimTest`, `ReplacedBlocksTest.DataOfAnEarlierRunStaysUntilItIsInstalledOrUnneeded`.
