# A failed device can move one slot more than its share (open)

**Found by** a scenario test, which failed with 7 of 16 seeds; see [W3](w3-damaged-last-batch.md).

**Cause.** With four servers, most slots have one legal target. For some ring positions, those targets leave a server just outside the
planner's tolerance, so one more slot moves.

**Why it is open.** For those positions, no evacuation ends within 7% of the mean.

**Tests.** `AnyDeviceShareTest.FailedDeviceMovesAtMostOneSlotBeyondItsShare` bounds the excess. The expected failure is
`DeviceShareTest.KnownBugFailedDeviceWithUnevenTargetsMovesMoreThanItsShare`.
