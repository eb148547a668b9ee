# H52: without metadata servers, a handover lost a relay

**Found by** an independent tester (a model) of the handover.

**Symptom.** A disk that has used a relay for over 60 s stops.

**Cause.** A relay forgot after 60 s without a probe that the leader had confirmed the target's address, so the successor could not open it again.

**Fix.** While no leader answers, a server relays to every address that it has verified since its start. That also restores a relay whose connection is reset.

**Cost.** None.

**Test.** `FaultBugTest.HandoverKeepsAnOldRelayWithoutALeader`.
