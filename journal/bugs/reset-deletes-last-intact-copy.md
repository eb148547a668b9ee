# A reset after a recovery deleted the last intact copy of a block

**Found by.** An independent review of repair, by reading.

**Symptom.** A `disk recover` was started, and a server returned before it gave anything up. After a later `metadata
recover`, the other server's older replica was deleted. A block that was damaged on the newer replica then gave `EIO`.

**Cause.** Stores do not record which segments were reset, so `RebuildConfig` must assume that all were.
`EnterGeneration` deleted a replica from before `reset_generation` before its copy began. That was wrong for a real
reset too.

**Fix.** Such a replica forgets its position but keeps its records, as before any other full copy. The copy replaces
each record, except one that has the checksum of a damaged source block.

**Cost.** Its stale blocks take space until the copy reaches them. A former replica that becomes a spare is still
emptied.

**Tests.** `TwoServerEvidenceTest.ReplicaFromBeforeADiskRecoveryRestoresADamagedBlock`.
