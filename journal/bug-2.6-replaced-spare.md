# 2.6: replacing a spare ended the cover

**Found by** the developers, with the black-box checker.

**Symptom.** A spare fails and returns after another has replaced it. The survivor fails, and the segment waits although the absent server has returned.

**Cause.** `PlanMerges` needed one source with the last acknowledged write.

**Fix.** `PlanMergeChains` merges from a source that only advances the replica, if further sources or the replica's own run reach the requirement.
Each merge leaves a complete replica, so an interruption needs no new state. See [the design](joint-copies.md).

**Cost.** Requests wait for every merge but the last.

**Open.** The segment still waits if the returned replica rejoined after the second spare, or if the first spare's last write was abandoned. The first case needs a merge
that closes part of a gap. That would put older data over blocks which the change log lists as repaired, and a salvage trusts that list.

**Tests.** `ReplacedSpareTest`; its `KnownBugReplicaThatRejoinedAfterBothSparesWaits` is the expected failure.
