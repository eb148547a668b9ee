# A kept replica of another history can serve reads, or be deleted (open)

**Found by** an independent tester (a model) of the fix for W12. Each case first needs a rollback without a witness.

| symptom | cause, from reading |
|---|---|
| The guest wrote after the rollback. A detach clears `writes_missing`, the peer becomes current without being reverted, and reads alternate between two versions. 0.4.0 has this too. | The conflict is computed again from `config.base`, and `ListMissedBlocks` trusts a `gap.watermark` of the other history. |
| The peer is away for over 2 minutes, and its replica is deleted without a report. | `ForgetConflicts`, and then the evacuation. |
| The first version of the runbook said to stop the other servers and run `disk recover`. That zeroed 19 to 75% of the disk. | Unrelated segments had both copies on the stopped servers. |

The runbook no longer gives that advice. The first two cases have no fix and no test yet. The conflict must be stored, and a watermark
must count only on the source's own history.
