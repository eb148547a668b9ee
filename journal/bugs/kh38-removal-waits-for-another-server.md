# KH38: `server remove` waited for another server that was down

**Found by** the project's tests of three copies.

**Symptom.** The removal of a dead server waited for up to 10 minutes if another home of one of its segments was down.

**Cause.** A replica is dropped only once its segment has all copies, and the other server's were replaced only after its own delay.

**Fix.** A removal shortens that delay to 15 s for the homes that have [failed](commands-4-removal-remirrors-paused-server.md). They are not expelled, so a return still reverses their unfinished moves. A maintenance, or the hold
after three servers have failed, still postpones the copying, as the operator or the cluster has decided.

**Cost.** Such a server is re-mirrored although it might have returned in time.

**Test.** `ThreeCopyTest.RemovalReplacesTheCopiesOfAnotherDeadServer`. The remaining wait is the expected failure `KnownBugRemovalWaitsForAServerInMaintenance`.
Ending it would take either a re-mirroring that the maintenance forbids, or a removal that succeeds while segments lack a copy.
