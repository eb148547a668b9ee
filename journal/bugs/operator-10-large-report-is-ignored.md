# operator-10: a recovery ignored a gateway whose report had failed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A running gateway had 130 disks of 1,024 slots. `metadata recover` succeeded without its watermarks, and served an old image.

**Cause.** The report exceeded the limit of a frame. A gateway counted as surveyed 3 s after its first contact, whatever it had sent.

**Fix.** The report has pages, and a gateway counts only once each of its threads has sent the last one. Every gateway that tries to register is awaited too.
A gateway of 0.6.0 that only reports an earlier process's watermarks, or one of 0.5.0, still counts by time, since it sends nothing else.

**Cost.** A gateway of 0.6.0 with such a report stops the recovery until it is upgraded.

**Tests.** `GatewayWhoseReportNeverArrivesIsAwaited` and `ManySegmentsTest`.
