# Unfinished moves filled every device, and a removal never ended

**Found by** simulator seed 44053878 at ed71a36.

**Symptom.** One of four servers of a full cluster was lost and expelled. All segments regained two current replicas, but eleven moves stopped at
full targets, and `server remove` had no answer after 900 s.

**Cause.** A move checked that its segment fits, but reserved the space only once its config was committed. All moves of one batch therefore saw the same
free space, and reservations reached 109% of a device. The seed's change of leader only shaped the plan.

**Fix.** A move reserves its space when it is admitted.

That exposed a second stall. A device that is under 97% full, but lacks the space for its next segment, neither got that segment nor shed a slot, so
health stayed `rebalancing`. Such a target now sheds a slot, like a fuller one.

**Cost.** A device over 85% full starts moves of at most 3% of its size, or one segment, in each commit.

**Limit.** The reservation is the mean size of the disk's segments, so a larger one can still stop at a full target until the planner moves a slot.

**Tests.** `MoveAdmissionTest` and `FullRackTest`. The seed passes.
