# takeover-1: after a seal, returned homes could not merge a restarted substitute

**Found by** an independent tester (a model) of takeovers.

**Symptom.** As [H36](h36-restarted-substitute-ends-cover.md), but the gateway restarts while the substitute copies. Requests waited for the survivor,
although the running servers held every write. No data was wrong.

**Cause.** `IsIncompleteSubstitute` tested `is_new_replica`, which `BuildSealedConfig` clears for every attached member. The substitute then rejoined like the source of a move.
The flag is also unset on a store that already had a replica.

**Fix.** Added replicas are appended, so a `syncing` replica that is no home and follows the first three entries is a substitute too. If it is bypassed while the
segment has fewer than two `current` copies, it stays `offline`. That decides only which store joins next. The replica keeps its data and its entry, and every seal
still asks it, so no evidence changes.

**Rejected.** Keeping `is_new_replica` across a seal. The flag makes a store delete its data, and a catch-up under the seal can clear the `join_epoch` that prevents that.

**Cost.** The index does not show that a substitute has been `current`. If such a one is bypassed again during its delta sync, beside a single `current` copy, another
server copies the whole segment.

**Test.** `SealedSubstituteTest.HomesMergeARestartedSubstitute`, which was an expected failure.
