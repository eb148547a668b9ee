# A partial write to a slow segment was restarted without end

**Found by** an independent review of the gateway, from the code. It was a regression of [overtaking](2.8-overlap-with-unavailable-segment.md) that no release had.

**Symptom.** In the simulator, one segment answered after 2 s. An unaligned write that extended into it never finished while its other blocks were being read.

**Cause.** An overtaken write reads its partial blocks again. That took so long that the segment looked stuck, and it was overtaken again.

**Fix.** After such a restart, the write is not overtaken for 2 s. That time doubles with each restart, up to 16 s. A write restarts only
once all its segments have answered, so an unavailable segment does not extend it.

**Cost.** Overlapping requests wait for that time if the segment fails again just then.

**Test.** `OverlapTest.PartialWriteToASlowSegmentIsNotOvertakenWithoutEnd`. The test machine cannot delay real packets.
