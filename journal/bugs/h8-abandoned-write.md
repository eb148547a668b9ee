# H8: one abandoned write made the whole segment wait

**Found** during development (2.6), and reproduced by an independent test of replication.

**Symptom.** A server fails together with the owner, with a write that its peer lacks. After the takeover the survivor fails, the server returns, and the segment waits.

**Cause.** The spare cannot revert that write, so the merge was refused. The block's acknowledged content is only on the survivor.

**Fix.** See [the design](../joint-copies.md).

1. The replica merges from the end of the generation, and lists its later changes as `OutdatedBlocks`. A record of the spare, an overwrite or a copy from
   the returned survivor replaces each. Until then reads of the layers that see it wait, and the replica stays `merging`.
2. A spare starts its full copy at a takeover if the lost owner completed no write with it. It still covers, as in [H7](h7-target-of-a-move.md).

An independent test of this fix found that the leader took such a merge for a whole copy, so `server remove` and `credential revoke` accepted the survivor.
The replica now reports the blocks as damage, which makes the segment `unavailable`. The same test found that a snapshot kept an overwritten block unreadable.

If the survivor returns wiped, the block is lost, and the segment rightly stays `merging`: `status` advises `disk recover`, which ends it
(`RecoveryEndsTheMergeAfterTheSurvivorIsWiped`).

**Cost.** That copy starts at once, instead of 60 s into the outage. A segment with a waiting block is not re-mirrored.

**Open.** A segment serves during a merge only under the same owner, and while the change logs fit their budget. Otherwise a waiting block still stops the whole segment.
Writes that overlap a waiting read are ordered behind it.

**Tests.** `AbandonedWriteOfReplicaTest`; its `KnownBugOtherBlocksWaitAfterAnotherChangeOfOwner` is the expected failure.
