# A kept replica of another history served reads, or was deleted

**Found by** an independent test of the fix for W12. Each case first needs a rollback without a witness.

| symptom | cause |
|---|---|
| The guest wrote after the rollback. A detach cleared `writes_missing`, the peer became current without being reverted, and reads alternated between two versions. 0.4.0 has this too. | The conflict was computed again from `config.base`, and `ListMissedBlocks` trusted a `gap.watermark` of the other history. |
| The peer was away for over 2 minutes, before or after the report, and its replica was deleted. | Only the leader's memory had the conflict. A dropped replica was deleted unexamined. |
| The first version of the runbook said to stop the other servers and run `disk recover`. That zeroed 19 to 75% of the disk. | Unrelated segments had both copies on the stopped servers. |

**Fix.** `AbsentReplicas`, in the global state, has the end of the generation that each offline replica left in. `ConflictGuard` compares
it on the store, before any view is applied, so no race with the leader can sync or delete the replica. The leader commits the conflict,
and lists a dropped replica again. `disk recover --accept-data-loss` gives it up, with every server running. A source answers a watermark
that is not on its history with a full copy.

**Rejected.** Keeping every unexamined replica in its config would leave segments unsettled, with untrimmed change logs, after each
ordinary power loss with a dead server. A command that returns to the kept history would mix segments of two histories in one file system.

**Cost.** About 20 bytes of snapshot for each such replica, and a command, at feature level 2. Below that level, only the leader's memory
has the conflict. A `metadata recover` keeps the entries of its backup.

**Tests.** `ConflictingHistoryTest`, which failed before.
