# H53: the metadata scrub stalls requests on slow devices (open)

**Found by** an independent tester (a model) of overload.

**Symptom.** At 700 IOPS, requests take 0.8 s once a minute.

**Cause.** That scrub reads outside the `RepairBudget`.

**Tried.** No fix yet.

**Test.** The expected failure `MetadataScrubBugTest.KnownBugRequestsStallOnASlowDevice`.
