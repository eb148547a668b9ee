# A cut held a disk's requests behind a segment that only the leader reached

**Found by** an independent tester (a model) of the fix of seed 11201554, on real processes.

**Symptom.** A partition separates both servers of a segment from the gateway and the other storage servers, but not from the leader. With one write of that segment in flight, `snapshot create` held every write
of the disk until its `--timeout`, or until the partition ended if the command was killed (47 s). Since [that fix](seed-11201554-read-reveals-write-above-cut.md), a read behind an overlapping write waited as long. No data was wrong.

**Cause.** `SnapshotWatchdog` aborted a cut only if the leader found a segment unavailable. The cut waits for the owner, which can have other paths.

**Fix.** The owner's heartbeats already list its stuck segments. If they list one segment for 0.4 s of one cut, the leader aborts that cut, and postpones the disk's snapshots until they no longer list it
(`BlockedCutDetector`). No message changes, so it needs no feature level. In the tester's script, the write now waits 0.7 s and the read 1.0 s, also if the command is killed.

**Rejected**, without a trial:

- A timeout for every cut. The command's retry would hold the writes again 20 ms later, and a cut behind slow devices or a long zeroing might never finish.
- Postponing whenever a segment is stuck. A cut that needs no write of that segment succeeds at once, and still does.
- An abort by the owner alone. A successor process would have to know that the held writes were released, or it would commit the snapshot.

**Cost.** A snapshot whose cut meets such a stall starts again, up to one heartbeat after the stall ends. The abort follows the second heartbeat that lists the segment, so at the default interval it can
come 1.5 s after a silent partition begins. An owner without any path to a leader learns of no abort, as before.

**Tests.** `OwnerBlockedSnapshotTest.SnapshotIsPostponedUntilThePartitionEnds` and `ReadOvertakesAWriteAfterTheCommandIsKilled`, and their control `StuckSegmentWithoutWritesPostponesNoSnapshot`.
