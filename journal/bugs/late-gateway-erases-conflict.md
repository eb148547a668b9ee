# A replica that was dropped at the end of a generation lost its conflict

**Found by** an independent test of the fixes to metadata recovery.

**Symptom.** After a rollback without a witness, the gateway stayed down until re-mirroring had begun. The peer returned, and deleted its
acknowledged writes without a report.

**Cause.** One sealed change ended the generation, promoted the new copy and dropped the peer. Only the replicas of the new config got an entry.

**Fix.** The dropped ones get one too.

**Cost.** None beyond those entries.

**Test.** `AbsentReplicasTest.ReplicaThatIsDroppedAtTheEndOfAGenerationIsChecked`.
