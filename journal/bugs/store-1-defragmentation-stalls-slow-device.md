# store-1: defragmentation stalls requests on slow devices (open)

**Found by** a developer (a model), in the test of [H53](h53-metadata-scrub-stall.md).

**Symptom.** At 700 IOPS and 2.7 MiB/s, a request now and then takes 0.2 s instead of 15 ms.

**Cause.** The smallest step of defragmentation reads and writes a whole stripe. It runs on a lightly loaded device too.

**Tried.** No fix yet.

**Test.** The expected failure `SlowDeviceLoadTest.KnownBugDefragmentationStallsRequests`.
