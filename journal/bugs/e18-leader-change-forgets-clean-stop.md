# E18: a change of leader turned a clean stop into a crash

**Found by** an independent tester (a model) of placement.

**Symptom.** Re-mirroring started after 2 minutes instead of 10.

**Cause.** The leader recorded that a stop was announced only with the outage, up to 2 s after the server had exited.

**Fix.** It commits that at the announcement, and so before the changes that hand the server's segments over.

**Cost.** One commit for each stop.

**Test.** `FaultBugTest.NewLeaderKnowsOfACleanStop`.
