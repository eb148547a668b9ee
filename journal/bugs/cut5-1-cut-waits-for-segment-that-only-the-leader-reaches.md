# A cut held a disk's requests behind a segment that only the leader reached (open)

**Found by** an independent tester (a model) of the fix of seed 11201554, on real processes.

**Symptom.** A partition separates both servers of a segment from the gateway and the other storage servers, but not from the leader. With one write of that segment in flight, `snapshot create` held every write
of the disk until its `--timeout`, or until the partition ended if the command was killed (47 s). Since [that fix](seed-11201554-read-reveals-write-above-cut.md), a read behind an overlapping write waited as long. No data was wrong.

**Cause.** `SnapshotWatchdog` aborted a cut only if the leader found a segment unavailable. The cut waits for the owner, which can have other paths.

**Built, and reverted** (`a0645d6e`). The owner's heartbeats list its stuck segments. If they listed one for 0.4 s of one cut, the leader aborted that cut, and postponed the disk's snapshots until they no longer did.
In the tester's script, the write then waited 0.7 s and the read 1.0 s. But a second tester found that a segment also counts as stuck behind a link that is only busy. Without any fault, and with 32 MiB of writes in flight on
100 Mbit/s, `snapshot create` then failed at a timeout of 20 s, where it had taken 5 s. That needs only plain use, so it was worse. A fix must tell a busy link from a silent one, and count only segments with a write below the cut.

**Rejected**, without a trial:

- A timeout for every cut. The command's retry would hold the writes again 20 ms later, and a cut behind slow devices or a long zeroing might never finish.
- Postponing whenever a segment is stuck. A cut that needs no write of that segment succeeds at once, and still does.
- An abort by the owner alone. A successor process would have to know that the held writes were released, or it would commit the snapshot.

**Tests.** The expected failures `OwnerBlockedSnapshotTest.KnownBugCutHoldsWritesUntilThePartitionEnds` and `KnownBugCutHoldsAReadAfterTheCommandIsKilled`, and their control `StuckSegmentWithoutWritesPostponesNoSnapshot`.
