# Three defects of refused and repeated patches

**Found by** an independent test, after servers began to apply [partial blocks](../partial-blocks.md).

| symptom | cause | fix | test |
|---|---|---|---|
| A gateway restart lost a block whose last intact copy was on an absent replica. | That replica had applied a patch, which the other had refused. The new generation abandoned the patch, and the delta sync copied the damage over its result. | The replica stores its refusal. A seal treats it as a [damaged tail](../damaged-tails.md), and waits for the absent replica. | `AbandonedPatchTest` |
| Without metadata servers, a patch of a block that was damaged everywhere blocked its segment. | A delayed duplicate could be applied after a transient read error, so only a new generation could give up the version. | A refusal is final. Once every replica has refused, an empty write takes the version. | `PatchOfLostBlockFails...` |
| Back-to-back handovers held partial writes for over 25 s. | Each handover repeats the device reads of unfinished requests. In a scenario with slow drives, reads and partial writes made no progress in 100 handovers. About 550 handovers of real processes on a fast disk stalled nothing beyond 82 ms, so the cause of the original report is inferred. | A handover waits up to 2 s for the requests that the last one has passed on. | `RequestsOnSlowDrivesFinish...` |

**Still open.** In the first case, the segment's other writes wait too. Continuing needs the old block: each replica would keep
an undo record until the patch is acknowledged, which doubles the data that a patch writes. Reading the base block through
the gateway has no such case, and costs a round trip.
