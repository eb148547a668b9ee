# clones-2: a diff takes quadratic time if every replica has lost a leaf

**Found by** an independent tester (a model) of the fix of [E31](e31-lost-leaf-inflates-diff.md), which caused it.

**Symptom.** With one leaf of a 2 GiB disk lost on both replicas, `snapshot diff` had not ended after 600 s, and kept the server busy. 0.6.0 takes 0.4 s.

**Cause.** A reply reported one page of lost records to the `BlockRepairer`, and each new page restarted the search for all earlier ones. A larger report did not help, because the repairer verified it 256 records at a time, with a whole pass after each step.

**Fix.** The first refusal reports every leaf that the store has found lost. The repairer verifies all suspect blocks before its next pass, and in larger steps where the records are lost.

**Cost.** None.

**Test.** `SparseLeafTest.DiffSearchesOnlyAFewTimesForALeafThatEveryReplicaHasLost`.
