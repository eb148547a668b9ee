# Seed 11201554: a read revealed a write above an incomplete cut

**Found by** the simulator, at feature level 2. The level plays no part.

**Symptom.** A snapshot was not linearizable. The history has these requests of one gateway:

| request | sent | answered | in the snapshot |
|---|---|---|---|
| write 1354 | 220.687 s | 230.755 s | yes |
| write 1365 | 228.671 s | 230.755 s | yes |
| write 1368 | 229.745 s | 230.755 s, after those two | no |
| read 1372, which returns the data of write 1368 | 230.366 s | 230.746 s | |

The snapshot is the disk's state of before 229.745 s, and it holds a prefix of the acknowledgements, up to 230.755 s. So it is crash-consistent, and lacks no write that precedes one of its own.
But no single instant has both properties: when its last write was acknowledged, a client had already read data that it lacks.

**Cause.** The gateway holds the acknowledgement of a write above the cut until the writes below it are acknowledged, and a read of its blocks waits for that. But a read may overtake a write that has waited 1 s for
another segment. That was prevented only for the cut of a snapshot group.

**Fix.** No request overtakes an issued write above an incomplete cut (`CutStage::FollowsIncompleteCut`). Writes below the cut are overtaken as before.

**Rejected.** The first guess was that the checker is too strict, because P5 and the rules for a snapshot's content each allow this history. But the documents name one instant for both, so the checker is unchanged.

**Cost.** Such a read waits until the cut is complete or aborted, like a read behind any other write above the cut. The leader aborts a cut within 0.5 s of finding a segment unavailable.
The wait is unbounded if only the owner cannot reach the segment; see [cut5-1](cut5-1-cut-waits-for-segment-that-only-the-leader-reaches.md).

**Tests.** `ReadDuringCutTest.ReadDoesNotOvertakeAWriteAboveTheCut`, at feature level 4, and its control `ReadOvertakesAWriteBelowTheCut`.
