# `disk_stalled` described a healthy segment

**Found by** an independent test, as a lead.

**Symptom.** A read of segments 0 and 1 waited for segment 1, and `status` described segment 0.

**Cause.** The description used the segment of the request's first byte.

**Fix.** It uses the first segment from there on that has requests, and prefers one that is stuck.

**Cost.** None.

**Test.** `StallReportTest.NamesTheUnavailableSegmentOfARequest`.
