# witness-11: storage servers that stopped first counted as old images

**Found by** an independent tester (a model) of the witnesses. The fix of [witness-5](witness-5-recovery-ignores-refuting-hosts.md) caused it; 0.6.0 recovers.

**Symptom.** Every storage server stopped, and then the metadata was lost without a reboot. `metadata recover` needed `--accept-data-loss`, although the devices had their latest data.

**Cause.** The leader reacts to the stops with new configs. `ChangeWitness` records them, and no device is left to learn of them.

**Fix.** A device records whether its host's memory has confirmed each restart. If that holds for all restarted devices, they may lack the last changes of a term, like running ones.
A host cannot know of a copy on another machine, but that copy has registered. So the witness also has the last registration, which the devices must know.

The witness now ignores the commit of a snapshot, since a recovery keeps a snapshot that the devices saw as unfinished.

**Rejected.** Recording a change only once a device has confirmed it. A server can acknowledge writes alone before its confirmation arrives, and its image would then serve old data.

**What remains.** The option is still needed if a storage machine has also rebooted, or if the missed change began a term. `KnownBugRebootedServersThatStoppedFirstCountAsOldImages`
ends with the same evidence as `ImageFromBeforeABypassStopsTheRecovery`, which must refuse.

**Cost.** Two bytes for each unregistered boot of a device. An image from between the start and the commit of a snapshot is not refuted by that commit.

**Tests.** `MissedChangeTest`, and `SnapshotThatTheStoresSawAsUnfinishedIsKept`, which is that of 0.6.0 again.
