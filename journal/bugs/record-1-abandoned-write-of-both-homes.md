# record-1: an abandoned write makes a whole three-copy segment wait (open)

**Found by** an independent tester (a model), in the [recorded check](../check-of-0.7.0.md). 0.6.0 has it too.

**Symptom.** Writes in flight reach two homes, and every process is killed. Those homes stay away, so the takeover abandons the writes, and a substitute joins. The survivor dies during its copy, and both homes return.
Every request of the segment waits for the survivor, although only the abandoned blocks lack a reachable copy. That showed in 4 of 4 runs, and not without writes in flight. No data is wrong.

**Cause.** Only two copies have a deferred merge. With three, the merge runs under the seal, and fails as a whole if its source has no record of an abandoned block.
Both homes log `the source cannot revert an abandoned write`.

**Tried.** No fix.

**Test.** The expected failure `AbandonedWriteOfHomesTest.KnownBugWholeSegmentWaitsForTheSurvivor`. `HomesWithoutOneMergeTheSubstitute` passes without the write in flight.
Earlier variants missed that state, because the substitute's copy ended during the takeover's wait of 3 s for the lease. This one has segments of 4 MiB, which are copied block by block over links of 100 ms.
