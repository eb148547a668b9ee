# A segment waited for its survivor after its spare had left during a sync

**Found by** an independent test of the core.

**Symptom.** A returned server syncs. Its spare restarts, a write follows, and the syncing server restarts too. When the survivor then dies, requests
wait for it, although every block is on a running server (P4).

**Cause.** The write set still had two servers without the spare, so it got no other. The write was then only in the syncing replica's run, which that
replica forgets when it skips writes. No chain of merges crossed that interval.

**Fix.** From feature level 2, a spare that leaves before two replicas are current gets a successor. A former spare is not reused for that, which would end its own run.

**Cost.** Writes go to three servers until the sync ends, as they did before the spare left.

**Open.** Without a further store, or while the owner is away from the leader, no successor joins. A replica would have to store each of its earlier runs, which changes
the format and every rule for merges; that was not built.

**Tests.** `ReplacedSpareTest.SyncingReplicaRestartsAfterItsSpareHasLeft`. The expected failure is its `KnownBugEarlierRunOfASyncingReplicaIsNotMerged`.
