# W61: a write that a takeover adopted had one copy

**Found by** an independent tester (a model) of takeovers, with two and with three copies. It was [known](adopted-write-has-one-copy.md) for two.

**Symptom.** A write reaches only server A. The gateway and the other holders fail, and another gateway takes the disk and reads the block. Damage on A
then loses the block, although the others return with its acknowledged version.

**Cause.** The new generation starts from A's *tail*, its writes above the watermark. A spare or substitute joins above that tail, and got it only with its full copy.

**Fix.** P7 applies to the tail: while the leader reaches a second server, the generation changes only once two servers have it (`Sealer::ChooseConfig`).
With one server, the tail is a write with one copy, and the next sync copies it. `adoption_rules` has the ways to a second copy:

1. A sealed member that is behind the watermark skips to it, and replays the tail. This is the usual case, because the bypass precedes the takeover.
2. Without such a member, the leader commits a config of the old generation that adds one, and seals again. That config also ends a completed merge.
3. Below feature level 4, the state machine refuses that config. The leader instead lists a store as a returned replica, which every release
   accepts, and copies the tail to that or another offline replica. A server before 0.7.0 refuses the copy, so upgraded ones are preferred.
4. A replica that an interrupted merge has moved past the tail syncs under the seal.

The rule does not depend on whether the next generation has an owner. `spec/adoption.pml` models the steps.

**What failed.**

| design | problem | instead |
|---|---|---|
| The catch-up attaches the member. | After a partial replay it would be a witness below acknowledged writes, because the watermark lags. | It only skips, which clears its `join_epoch`. The new owner attaches it. |
| The added config bypasses the absent replica. | The `sealed_version` would include the tail, so damage before the replay would still lose the block. | The absent replica stays `current`. The view names no owner, so nothing waits for it. |
| The takeover continues after three failed members, beside a merging replica, and below level 4. | The block was still lost in those cases. | It waits, and tries another member every 10 s. |
| A rolled-back member rejoins before it skips. | Below level 4 it cannot, so a cluster of two waited for ever (seed 97 at level 3). | It skips at once. It stays unproven, so it is still no witness alone. |

**Cost.** A takeover beside an absent replica copies the last writes first. Steps 2 and 3 add a commit and a seal, and restart the wait of 3 s for the old owner's lease.
A takeover after a release, or beside two replicas, has no such tail.

The segment waits, with its reads, while a second server runs but none can copy the tail: it has no route to the survivor, or is full. A server before 0.7.0 [does not count](witness-10-takeover-waits-for-old-servers.md).
That breaks P4 to keep P7. The wait ends with the copy, when the other servers stop, or with `disk recover`. A leader before 0.7.0 keeps the defect.

**Tests.** `AdoptedWriteTest` at feature levels 2 to 4, `AdoptionWithTwoServersTest` and `AdoptionAfterMergeTest`. The wait is the expected failure
`AdoptedWriteTest.KnownBugReadWaitsWhileNoServerCanCopyIt`. `HeldSpareTest.SpareOfALostOwnerCopiesOnlyAfterTheHold` forbade every fetch; it now
requires exactly one fetch and one block for each tail. `SharedOwnerTest.WriteWaitsIfItsPeerCannotCopyIt` was an expected failure, because the write got `EIO`.
