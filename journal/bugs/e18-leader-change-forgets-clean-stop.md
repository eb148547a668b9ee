# E18: a change of leader turns a clean stop into a crash (open)

**Found by** an independent tester (a model) of placement.

**Symptom.** Re-mirroring starts after 2 minutes instead of 10.

**Cause.** The new leader does not know of a stop that directly preceded the change.

**Tried.** No fix yet.

**Test.** The expected failure `FaultBugTest.KnownBugLeaderChangeTurnsACleanStopIntoACrash`.
