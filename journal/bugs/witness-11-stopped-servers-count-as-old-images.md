# witness-11: storage servers that stopped first count as old images (open)

**Found by** an independent tester (a model) of the witnesses. The fix of [witness-5](witness-5-recovery-ignores-refuting-hosts.md) caused it; 0.6.0 recovers.

**Symptom.** Every storage server stops, and then the metadata is lost without a reboot. `metadata recover` needs `--accept-data-loss`, although the devices have their latest data.

**Cause.** The leader reacts to the stops with new configs. `ChangeWitness` records them, and no device is left to learn of them.

**Fix.** None has been tried. The host would have to know whether a device has stored the change. A host that records it only afterwards misses old images if it fails in between.

**Test.** The expected failure `RecoveryWitnessTest.KnownBugStorageServersThatStoppedFirstCountAsOldImages`.
