# witness-11: storage servers that stopped first count as old images (open)

**Found by** an independent tester (a model) of the witnesses. The fix of [witness-5](witness-5-recovery-ignores-refuting-hosts.md) caused it; 0.6.0 recovers.

**Symptom.** Every storage server stops, and then the metadata is lost without a reboot. `metadata recover` needs `--accept-data-loss`, although the devices have their latest data.

**Cause.** The leader reacts to the stops with new configs. `ChangeWitness` records them, and no device is left to learn of them.

**Withdrawn fix.** Devices could lack the last changes of a term if their hosts' memory had confirmed each restart. That served old data: see [witness-13](witness-13-recovery-accepts-original-of-copy.md).

**Rejected.** Recording a change only once a device has confirmed it. A server can acknowledge writes alone before its confirmation arrives, and its image would then serve old data.

**What is fixed.** The witness ignores the commit of a snapshot, since a recovery keeps a snapshot that the devices saw as unfinished.
So an image from between the start and the commit of a snapshot is not refuted by that commit.

**Tests.** `MissedChangeTest` has the expected failures `KnownBugStorageServersThatStoppedFirstCountAsOldImages` and `KnownBugRebootedServersThatStoppedFirstCountAsOldImages`.
The second ends with the same evidence as `ImageFromBeforeABypassStopsTheRecovery`, which must refuse. `SnapshotThatTheStoresSawAsUnfinishedIsKept` covers the snapshot.
