# takeover-1: after a seal, returned homes cannot merge a restarted substitute (open)

**Found by** an independent tester (a model) of takeovers.

**Symptom.** As [H36](h36-restarted-substitute-ends-cover.md), but the gateway restarts while the substitute copies. Requests wait for the survivor,
although the running servers hold every write. No data is wrong.

**Cause.** `IsIncompleteSubstitute` tests `is_new_replica`, which `BuildSealedConfig` clears for every attached member. The substitute then rejoins like the source of a move.
By reading, a substitute on a store that already had a replica has the same defect.

**Tried.** Nothing yet. A config would have to record that a substitute has never been `current`.

**Test.** The expected failure `SealedSubstituteBugTest.KnownBugHomesCannotMergeARestartedSubstitute`.
