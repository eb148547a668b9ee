# H56: large reads get healthy servers bypassed as unreachable (open)

**Found by** an independent tester (a model) of overload.

**Symptom.** Under 1 MiB reads on slow devices, segments have one copy, and requests take 27 s.

**Cause.** A server stops reading a connection with many pending reads, pings included.

**Tried.** No fix yet.

**Test.** The expected failure `OverloadTest.KnownBugLargeReadsMakeHealthyServersUnreachable`.
