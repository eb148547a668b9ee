# Stalled moves kept a full cluster from re-mirroring

**Found by** simulator seed 42031406.

**Symptom.** A full cluster of four servers loses one, and another is isolated for a moment. All devices reach 98%, five segments keep one copy, and
`server remove` never ends.

**Cause.** A segment whose spare had become current moved on to its new home without a check of the space. Eight such partial copies held the space that
the others needed.

**Fix.** A segment with two current replicas starts a copy only if all of it fits. A rule that cancels stalled moves was tried too, but no seed of 800
reached it after this fix, so it was left out. A segment that grows during its move can still stall it.

**Cost.** Such a move waits. **Test.** `MoveAdmissionTest`. The seed passes.
