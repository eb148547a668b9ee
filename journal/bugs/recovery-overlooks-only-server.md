# A recovery overlooked the writes of the only server that ran

**Found** during development, as the remainder of [1.6](1.6-old-backup-serves-stale-data.md).

**Symptom.** One server took writes while all others were down or unreachable, and was then lost with the metadata.
`metadata recover --accept-data-loss` served the older data, and only named the disk.

**Cause.** With one server missing, the recovery assumed that every write had a second copy.

**Fix.** A segment with one complete copy now waits for `disk recover` in that case too. It still serves if the state or the running servers show a
write set without the missing devices, so a disk that was serving continues. The command prints the disks and the next step.
The owner's watermark cannot replace this rule: it covers only written segments, and is lost with the gateway's machine.

**Cost.** The remaining devices look the same if the lost server wrote nothing alone. Its disks then need a detach and `disk recover`, which keeps every
write and snapshot, and they are not re-mirrored until then. Five tests that expected service in that state now take that step, or bypass the server first.
So does the simulator's metadata disaster if a server is missing, as in seeds 45008104 and 45008435. Their server had long been expelled, but it is not
exempt: an expelled server can return and write after the last update that the remaining devices have stored.
In seed 45030150 the detach of that procedure timed out, as documented. The episode now continues with `disk recover`, which refuses an attached disk.

**Tests.** In `RecoveryEvidenceTest`: `SegmentWaitsIfTheOnlyServerThatRanIsLost`, `SegmentWaitsIfTheOnlyReachableServerIsLost` and
`DiskThatServesWithoutTheLostServerContinuesWithoutABackup`. Also `DiskRecoveryAfterOneLostServerKeepsEveryWriteAndSnapshot`.

**Open in 0.5.0.** A missing device can have become current without leaving a trace: it copied or rejoined an idle segment, and wrote only after the
remaining replicas had stopped. Those are then identical to the replicas of any healthy segment, so no rule can select the affected ones.
Stopping them all would make one dead drive detach every disk of the cluster, and `disk recover` would reduce each segment to one current copy.
0.6.0 [asks the running owners](../recovery-without-guesses.md); see `SegmentWaitsAfterBothReplicasWereReplaced`.
