# Two old images served beside an owner that had just fallen silent

**Found by.** An independent tester (a model) of the witnesses.

**Symptom.** The owner of a disk was paused or cut off, and both replicas returned from old images within 2 s. They were readmitted, and a forced attachment read old data.

**Cause.** The [wait for the last owner](km3-images-beside-stopped-owner.md) applied only to a gateway that was not connected. A silent one counts as connected for four heartbeats, and its seal times out sooner.

**Fix.** Within a generation, the two replicas never confirm each other while the wait applies: the owner's answer to the seal is the witness. A former owner is not sealed, so it must have confirmed the update that deposed it.

**Cost.** The readmission of two rebooted replicas is repeated if their owner misses the seal's timeout. A takeover from that owner may wait for one heartbeat.

**Tests.** `TwoImagesWaitForAnOwnerThatHasJustPaused` and `ImmediateTakeoverWaitsForAnOwnerThatHasJustPaused`.
