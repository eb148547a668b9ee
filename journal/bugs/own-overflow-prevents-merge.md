# A syncing replica whose change log has overflowed cannot merge a former spare

**Found by** an independent test of the fixes for spares.

**Symptom.** A server syncs, its spare stops, and its change log overflows. The survivor fails and the spare returns, but the segment waits (P4).

**Cause.** The replica no longer knows which of its blocks are newer than the spare's, so `Repairer::Install` rightly refuses.

**Open.** A fix needs a durable set of the blocks that the run has written. There was no time to try it.

**Test.** The expected failure is `JointCopyTest.KnownBugOwnOverflowPreventsTheMergeOfAFormerSpare`.
