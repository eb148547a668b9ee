# KH29: a congested server returned without a bandwidth test

**Found by** a rerun of [H23](h23-slow-links.md) on a loaded machine.

**Symptom.** A server behind a link of 10 Mbit/s was briefly declared down, returned, and stayed in use. Writes of 2 MiB took 1 s.

**Cause.** Every outage ended the exclusion as slow, because it was taken to explain the lateness. A congested link causes both.

**Fix.** The verdict that a server is silent keeps that exclusion, so the server passes the usual tests when it returns. An exit still ends it.

**Cost.** A server that was paused or powered off stays bypassed for about 0.5 s after its return.

**Test.** `DegradedPathTest.SlowServerStaysBypassedAfterItWasDeclaredDown`, which was an expected failure.
