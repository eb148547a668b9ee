# `server remove` waits without end on full drives (open)

**Found by** simulator seed 2227 at `1ab6f13d`.

**Symptom.** A server of a full cluster is lost, and a second one restarts or is paused during the re-mirroring. The three remaining devices fill, four segments keep one copy, and the removal waits.

**Cause.** There are two circular waits for space.

1. A spare that restarts or is bypassed becomes `offline`, and keeps its data until the segment has two current copies. `StartCopyToSpare` lets only a running spare copy into its own space.
2. Several moves between the same devices stop halfway, and each partial copy holds space that another needs. The lost server's last slots then find no target.

**Built and undone** (`06974c08`). The former spare rejoined as `syncing` if the absent replica was expelled and every other member was out of space. That ended the wait of both tests below, and passed all scenarios and 120 seeds.
But an independent tester (a model) saw no gain on real processes with uneven segments: one copy remained in 4 of 16 runs with it, and in 2 of 14 without. In those runs, all three devices were at least 98% full.
One run with it also met [two alternating spares](full-spares-alternate.md), and nothing showed that the rejoin had not made that more likely. It also ends the run that a merge could use.

**Tried** for the second wait, at that seed's commit. Dropping a move's partial copy, while its device is over 98% full and has another copy in progress, completed the removal.
It was not kept: the planner can choose the same move again, and nothing shows that this ends.

**Tests.** The expected failures `FullRemirroringTest.KnownBugBypassedSpareDoesNotCopyWhileTheNewHomeIsFull` and `SegmentRulesTest.KnownBugRestartedSpareKeepsTheSpaceThatTheNewHomeWaitsFor` show the first wait.
The second has no test: that seed no longer reaches it, and a scenario cannot choose the planner's moves. Seed 11015538 at `3c68cbcc` reaches both waits after a pause.
