# H53: the metadata scrub stalls requests on slow devices

**Found by** an independent tester (a model) of overload.

**Symptom.** At 700 IOPS, requests took 0.8 s once a minute.

**Cause.** That scrub read the log outside the `RepairBudget`, 256 KiB at a time.

**Fix.** It reads the log, the parity and the leaves in turns of that budget, like the scrub of data. Only the scrub of an orderly stop has no budget.

**Cost.** On a busy device a pass takes longer, so damaged metadata is found later.

**Test.** `MetadataScrubLoadTest.RequestsDoNotStallOnASlowDevice`.
