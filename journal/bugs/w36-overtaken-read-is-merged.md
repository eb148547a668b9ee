# W36: a read returned another disk's data

**Found by** an independent tester (a model) of the gateway.

**Symptom.** A write overtakes a clone's read of the same block, which waits for the parent. A later read that must fail then succeeds, with the former
content of its buffer. In a handover at that time, the successor aborts.

**Cause.** `MergeWaitingRequests` took every request behind the write for one that had not started. The overtaken read had, and finished first. The
write kept a pointer to its recycled `Request`, and stored its own status there.

**Fix.** A started request is never merged, and `OrderingStage::Finish` checks that each merged request still waits. `ObjectPool` now poisons released
objects under ASan, for all five pools. That found one more access after a release, a harmless one in `BlockDevice::Release`.

**Cost.** The requests behind such a read are not merged either.

**Test.** `OvertakenReadTest.WriteDoesNotMergeTheReadThatItOvertakes`.
