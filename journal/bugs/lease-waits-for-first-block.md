# Writes after an idle period waited for a segment's first block

**Found** after the fix of [H8](h8-abandoned-write.md). Commit `8a75ca1` names no finder.

**Symptom.** While a segment's first block waited for the failed survivor, so did every write after an idle period.

**Cause.** `RequestPipeline::WaitForLeases` obtained the lease with an extent query of that block.

**Fix.** It queries the highest possible block of a segment instead.

**Test.** `AbandonedWriteOfReplicaTest.WriteWithoutALeaseDoesNotWaitForTheFirstBlock`.
