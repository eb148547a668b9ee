# W61: a write that a takeover adopted had one copy

**Found by** an independent tester (a model) of takeovers, with two and with three copies. It was [known](adopted-write-has-one-copy.md) for two.

**Symptom.** A write reaches only server A. The gateway and the other holders fail, and another gateway takes the disk and reads the block. Damage on A
then loses the block, although the others return with its acknowledged version.

**Cause.** The new generation starts from A's *tail*, its writes above the watermark. A spare or substitute joins above that tail, and got it only with its full copy.

**Fix.** The generation changes only once two servers have the tail (`adoption_rules`).

1. A sealed member that the old owner has not contacted skips to the watermark, and replays the tail. This is the usual case, because the bypass precedes the takeover.
2. Without such a member, the leader commits a config of the old generation that adds one, and seals again. The state machine accepts that from feature level 4.

The rule does not depend on whether the next generation has an owner. `spec/adoption.pml` models both steps; the model was written after the code, and before its commit.

**Two changes of the earlier design.**

| design | problem | instead |
|---|---|---|
| The catch-up attaches the member. | After a partial replay it would be a witness below acknowledged writes, because the watermark lags. | It only skips, and its `join_epoch` stays 0. The new owner attaches it. |
| The added config bypasses the absent replica. | The `sealed_version` would include the tail, so damage before the replay would still lose the block. | The absent replica stays `current`. The view names no owner, so nothing waits for it. |

**What remains.** The takeover continues with one copy if no other server can join, as in a cluster of two, or if three new members in turn fail to copy the tail.
Waiting would stop a disk that has a reachable copy (P4). It also does so if a merging replica has finished its merge and lost its spare, and below feature level 4.

**Cost.** A takeover beside an absent replica copies the last writes first. Step 2 adds a commit and a seal, and restarts the wait of 3 s for the old owner's lease.
A takeover after a release, or beside two replicas, has no such tail.

**Tests.** `AdoptedWriteTest`, which replaces the expected failure. `HeldSpareTest.SpareOfALostOwnerCopiesOnlyAfterTheHold` forbade every fetch; it now
forbids a sync until the takeover has ended, and every fetch afterwards.
