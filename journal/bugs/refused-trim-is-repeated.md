# A trim whose tombstones did not fit was reissued without end

**Found by** an independent tester (a model), from reading.

**Symptom.** A device at 100% refuses a trim that frees nothing, because a snapshot shares its blocks. If every current replica
did so, the trim and all later writes of its segment waited, while the disk got a new generation every second. It was reproduced
with injected refusals, not on a full device.

**Cause.** The gateway withdraws a refused write and checks the space again. A trim claims none, so it always passed. So did
an overwrite that an overfull store refuses.

**Fix.** A request that is withdrawn three times at the head of a segment's queue is refused: with `ENOSPC` if its single block is
unchanged, and otherwise with `EIO`, since it may have changed blocks.

**Cost.** That trim fails after about 3 s, where deleting a snapshot could have let it succeed.

**Tests.** `WithdrawnWriteTest.TrimThatReplicasKeepRefusingEndsAndUnblocksItsSegment` and `OverwriteThatReplicasKeepRefusingEnds`.
