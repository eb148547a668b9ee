# A member that had missed writes could not be the source of a merge

**Found by** an independent test of the core.

**Symptom.** The target of a move pauses, misses a write and rejoins. One source fails, then the other, and the first returns. It and the target hold every write, but the segment waits (P4).

**Cause.** A merge copied all records of its source, so it refused a source with records from before its run.

**Fix.** Such a source names the blocks and layers that its change log lists for its present run, and the merge takes only those. Spin's `log_merge` configurations check the rule.

The first version scanned the log for each batch. A test measured waits of 30 to 45 s after 200,000 trims, so the source now lists the writes once.

**Cost.** That merge runs under the seal, so requests wait for it. Two fields in the repair messages, from feature level 2.

**Open.** It needs a change log that has not overflowed since the returned server left. Only the last run counts, so a spare that is replaced and then used again still
leaves a gap. A replica stores no bounds of its earlier runs, and the leader could not tell that the first one reaches the second spare's.

**Tests.** `JointCopyTest.TargetOfAMoveThatMissedWritesIsTheSourceOfAMerge` and `InterruptedMoveModelTest`. The expected failure is
`ReplacedSpareTest.KnownBugFirstRunOfAReusedSpareIsNotMerged`.
