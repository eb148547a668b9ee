# `server remove` waits without end on full drives (open)

**Found by** simulator seed 2227 at `1ab6f13d`.

**Symptom.** A server of a full cluster is lost, and a second one restarts during the re-mirroring. The three remaining devices fill, four segments keep one copy, and the removal waits.

**Cause.** There are two circular waits for space.

1. A spare that restarts becomes `offline`, and keeps its data until the segment has two current copies. `StartCopyToSpare` lets only a running spare copy into its own space.
2. Several moves between the same devices stop halfway, and each partial copy holds space that another needs. The lost server's last slots then find no target.

**Tried,** at that commit. Letting the former spare rejoin in `StartCopyToSpare` restored every second copy. Also dropping a move's partial copy, while its device is over 98% full
and has another copy in progress, completed the removal, and seeds 2000 to 2500 passed. Neither change has run against the scenarios yet.

**Test.** The expected failure `SegmentRulesTest.KnownBugRestartedSpareKeepsTheSpaceThatTheNewHomeWaitsFor` shows the first wait.
