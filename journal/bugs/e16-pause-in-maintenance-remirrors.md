# E16: a short pause re-mirrored the data of a server in maintenance

**Found by** an independent tester (a model) of three-copy disks and placement.

**Symptom.** One server of a three-copy disk is in maintenance. A second one pauses for 0.4 s, and whole segments are copied.

**Cause.** The second failure adds a substitute, which waits 1 s so that the leader can drop it again. But it was dropped only beside three current replicas.

**Fix.** `DropUnneededSubstitute` drops one that is still copying once two running servers are current, unless the segment would get a substitute anyway.

**Cost.** After a long double outage, the return of one home discards the unfinished copy. The segment then has two copies until the re-mirroring, as after any one failure.

**What remains.** The fix does not apply [after a seal](takeover-2-sealed-substitute-is-not-dropped.md), which a restart of the second server or of the gateway can cause.

**Test.** `SubstituteTest.PauseDuringAMaintenanceCopiesOnlyMissedWrites`.

**A related lead.** A server in maintenance that had restarted counted as another copy, so a second maintenance was admitted although the first still
covers further restarts. It no longer counts (`SubstituteTest.ServerInMaintenanceIsNoLastCopyAfterItsRestart`).
