# 2.6: replacing a spare ended the cover

**Found** during development, with the black-box checker.

**Symptom.** A spare fails and returns after another has replaced it. The survivor fails, and the segment waits although the absent server has returned.

**Cause.** `PlanMerges` needed one source with the last acknowledged write.

**Fix.** `PlanMergeChains` merges from a source that only advances the replica, if further sources or the replica's own run reach the requirement.
Each merge leaves a complete replica, so an interruption needs no new state. See [the design](../joint-copies.md).

A replica that rejoined after the second spare has a gap that no single run covers. Closing a part of it would put older data over blocks which the change log lists as
repaired, and a salvage and a resumed merge trust that list. So each batch combines the runs (`CombineRuns`), and is installed as if one spare had held them all.
A review had shown this case on real processes. Spin's `sync_after_two_spares` checks the rule.

Chains were also planned only if no direct merge was. They now follow the direct merges, for the replicas that those do not use.

**Cost.** Requests wait for every merge but the last, and for all of a combined one. `CatchUp` has a new field.

**Open.** The segment still waits if the first spare's last write was abandoned.

**Tests.** `ReplacedSpareTest`, `SpareReplacementModelTest` and `SealRulesTest.ChainOfAnotherReplicaFollowsADirectMerge`.
