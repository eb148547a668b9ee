# witness-17: two old images serve if their deposed owner confirms before its watermark arrives (open)

**Found by** an independent tester (a model) of [witness-15's fix](witness-15-silent-owner-is-not-awaited.md). 0.6.0 has it too.

**Symptom.** Both replicas return from images on rebooted machines while their owner is paused. A forced attachment waits, correctly. The leader changes, and the owner resumes within 0.4 s of the election.
The disk then served old data, with health `ok`, in 5 of 9 runs.

**Cause**, by reading. `AwaitsOwnerWitness` takes the former owner's `applied_epoch` for its testimony. That comes in a heartbeat, but the watermark comes in a `RELEASE`, which is repeated only after 100 ms if it found no leader.

**Tried.** The seal was abandoned if a watermark above its requirement had arrived during its wait for the lease. The scenario still read old data, probably because the lease has ended by then, so that was dropped.
Left to try: the leader awaits the report itself, or the gateway confirms that epoch only after its report is committed.

**Test.** The expected failure `WitnessLimitTest.KnownBugDeposedOwnerConfirmsBeforeItsWatermarkArrives`. It depends on the time of the resumption: 17 of 62 delays up to 3 s show the bug.
