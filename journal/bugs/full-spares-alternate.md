# Two full spares alternate while a write waits (open)

**Found by** an independent tester (a model) of the block store, in one run of a random load on a full cluster with uneven segments.

**Symptom.** A server is lost, and both possible spares are on devices that are 100% full. An overwrite waits for minutes without `ENOSPC`, while the segment's epoch rises by 5 to 10 a second.

**Cause.** The survivor has stored the write, so it can no longer fail, and [P7](../../docs/promises.md) forbids its acknowledgement with one copy. Each possible spare refuses it and is bypassed, and is then chosen again.
With one spare, that is the [documented wait](../../docs/capacity.md#what-is-refused) of a write in flight.

**What ends it.** The absent server returns, or a spare gets space. Reads of other blocks continue. No fix was attempted.

**Test.** The expected failure `FullRemirroringTest.KnownBugTwoFullSparesAlternateWhileAWriteWaits`. It runs without [the undone rejoin of a former spare](removal-waits-on-full-drives.md), which the tester's program had.
