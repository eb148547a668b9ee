# E34: re-mirroring starves beside large reads (open)

**Found by** an independent tester (a model) of overload.

**Symptom.** It gets 0.4% of the clients' bytes instead of 5%, and segments keep one copy.

**Cause.** The floor of the `RepairBudget` counts requests.

**Tried.** No fix yet.

**Test.** The expected failure `OverloadBugTest.KnownBugRepairStarvesBesideLargeReads`.
