# `server remove` waited without end on full drives (partly open)

**Found by** simulator seed 2227 at `1ab6f13d`.

**Symptom.** A server of a full cluster is lost, and a second one restarts during the re-mirroring. The three remaining devices fill, four segments keep one copy, and the removal waits.

**Cause.** There are two circular waits for space.

1. A spare that restarts becomes `offline`, and keeps its data until the segment has two current copies. `StartCopyToSpare` let only a running spare copy into its own space.
2. Several moves between the same devices stop halfway, and each partial copy holds space that another needs. The lost server's last slots then find no target.

**Fix** of the first. The former spare rejoins as `syncing` if the absent replica is expelled, the segment has one current replica, and every other member is out of space.

**Why that is safe.** It is the planned change by which a former spare is already reused. The replica keeps its records, and serves nothing before its copy is complete.

**Cost.** The rejoin ends the spare's run. If the expelled server returns and the survivor fails during that copy, the segment waits for the survivor, as with [a reused spare](h9-reused-spare.md).

**What remains.** The second wait, in which every segment has two copies. A move starts only if its disk's mean segment [fits](moves-fill-every-device.md), so it needs larger segments, or space that something else takes meanwhile.
Dropping a move's partial copy, while its device is over 98% full and has another copy in progress, completed that seed's removal at that commit. It was not kept: the planner can choose the same move again, and nothing shows that this ends.

**Tests.** `FullRemirroringTest.BypassedSpareCopiesWhileTheNewHomeIsFull` and `SegmentRulesTest.FormerSpareCopiesOnlyWhileEveryOtherCopyLacksSpace`.
The second wait has no test: that seed no longer reaches it, and a scenario cannot choose the planner's moves.
