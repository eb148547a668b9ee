# H53: the metadata scrub stalls requests on slow devices

**Found by** an independent tester (a model) of overload.

**Symptom.** At 700 IOPS, requests took 0.8 s once a minute.

**Cause.** That scrub read the log outside the `RepairBudget`, 256 KiB at a time.

**Fix.** It reads the log, the parity and the leaves in turns of that budget, like the scrub of data. Only the scrub of an orderly stop has no budget.

At first, the pause after a pass was still 200 times its duration, which now consisted of waits. An independent tester (a model) of this fix found that. Under load the pause now follows from the number of reads,
and a request for a pass verifies the superblocks and commit blocks also beside a running one.

**Cost.** On a busy device a pass takes longer, so damaged metadata is found later.

**Tests.** `MetadataScrubLoadTest`, `MetadataRepairTest.SuperblockIsVerifiedBesideAPassThatWaitsForItsBudget`.
