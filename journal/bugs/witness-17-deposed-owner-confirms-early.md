# witness-17: two old images served if their deposed owner confirmed before its watermark arrived

**Found by** an independent tester (a model) of [witness-15's fix](witness-15-silent-owner-is-not-awaited.md). 0.6.0 has it too.

**Symptom.** Both replicas return from images on rebooted machines while their owner is paused. A forced attachment waits, correctly. The leader changes, and the owner resumes within 0.4 s of the election.
The disk then served old data, with health `ok`, in 5 of 9 runs.

**Cause.** `AwaitsOwnerWitness` took the former owner's `applied_epoch` for its testimony. That comes in a heartbeat, but the watermark comes in a `RELEASE`, which is repeated only after 100 ms if it found no leader.
The leader also ignores that `RELEASE` once the disk has changed its owner again, so a restart of the new gateway had the same effect without an election.

**Fix.** The seal asks the former owner for its watermark, with the request that `metadata recover` uses, and the answer is the only testimony. It cannot be early or incomplete:

- The update that deposes the gateway precedes the request on the same connection, so the gateway acknowledges nothing afterwards.
- A gateway lists a disk until a leader has committed its watermarks, and the seal takes the higher of the answer and the state.
- A gateway that has neither has acknowledged nothing in that generation.

Only the leader changes, so gateways of 0.6.0 are covered. One of 0.5.0 [lacks that request](witness-21-gateway-of-0.5.0-is-awaited.md), and keeps the bug until it is upgraded.

**What failed.** A first attempt abandoned the seal if a higher watermark had arrived during its wait for the lease. The scenario still read old data.

**Rejected.** Awaiting the committed `RELEASE`: a gateway that never saw its generation sends none, and one that is ignored is not repeated, so intact replicas would wait beside a connected owner.
Sealing the former owner: it gives no watermark once it has regained the disk.

**Cost.** One round trip for each attempt at a takeover of two rebooted replicas, unless the owner's final watermark is committed.

**Tests.** `DeposedOwnerTest.RevealsTwoImages` has 40 delays of the resumption, of which 7 failed without the fix. The same steps on real processes gave old data in 2 of 6 runs without it, and in none of 9 with it.
`OwnerRevealsTwoImagesAfterItsSuccessorHasRestarted` has the second trigger.
The three tests with `ConfirmsRebootedReplicas` in their names are controls.
