# witness-22: the watermark of an earlier seal counted as the owner's testimony

**Found by** an independent tester (a model) of the witnesses. It is a gap in [KM3's fix](km3-images-beside-stopped-owner.md); 0.6.0 never waits.

**Symptom.** Two servers were paused in turn and imaged. The stale one resumed first, so a seal failed and recorded the owner's watermark. The owner then continued in the same generation.
Within 5 s, it and the leader's process were killed, and both servers rebooted from the images. A forced attachment read old data.

**Cause.** `HasOwnerTestified` took a recorded watermark that no replica had been shown for the owner's last one. The state does not record whether the owner could write afterwards.

**Fix.** That exception is deleted. Two rebooted replicas confirm each other only after the owner's answer to the present seal, or its new registration. A final watermark is still a witness by itself.

**Rejected.** A flag that marks the watermark as the last one until the config changes. It would keep the case below available, but needs a new field in the global state, and a superseded proposal lets the owner continue without such a change.

**Cost.** An owner reveals that one rebooted replica is an old image, and is then lost. When the other returns from a reboot, the disk now waits for that gateway or for `server trust`, as it does if no image was revealed.
`RevealedRollbackOutlivesTheOwnerAndTheLeader` therefore starts the gateway again, on a rebooted machine.

**Test.** `WitnessRulesTest.RecordedWatermarkDoesNotEndTheWaitForTheOwner`. An attempt to reproduce the whole history in the simulator did not show the bug.

That test's former history, in which the owner stays away, is the expected failure `OwnerWitnessTest.KnownBugIntactServerWaitsForALostOwner`.
