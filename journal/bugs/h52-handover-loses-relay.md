# H52: without metadata servers, a handover loses a relay (open)

**Found by** an independent tester (a model) of the handover.

**Symptom.** A disk that has used a relay for over 60 s stops.

**Cause.** The successor is not given the relay, and the other servers do not probe for it.

**Tried.** No fix yet.

**Test.** The expected failure `FaultBugTest.KnownBugHandoverLosesAnOldRelayWithoutALeader`.
