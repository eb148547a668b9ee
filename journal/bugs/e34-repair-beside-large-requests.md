# E34: re-mirroring starved beside large reads

**Found by** an independent tester (a model) of overload.

**Symptom.** It got 0.4% of the clients' bytes instead of 5%, and segments kept one copy.

**Cause.** The floor of the `RepairBudget` counted a request of 64 blocks like one of a single block.

**Fix.** The floor's transfer size and interval follow the blocks that clients have outstanding.

**Cost.** Beside large requests, repair takes its 5% of a saturated device. Nothing changes for requests of one block.

**Test.** `OverloadTest.RepairKeepsItsShareBesideLargeReads`, which was an expected failure.
