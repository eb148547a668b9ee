# clones-2: a diff takes quadratic time if every replica has lost a leaf (open)

**Found by** an independent tester (a model) of the fix of [E31](e31-lost-leaf-inflates-diff.md), which caused it.

**Symptom.** With one leaf of a 2 GiB disk lost on both replicas, `snapshot diff` had not ended after 600 s, and kept the server busy. 0.6.0 takes 0.4 s.

**Cause.** A reply reports one page of lost records to the `BlockRepairer`. Each new page resets its count of conclusive passes, so it searches for all earlier pages three more times.

**Tried.** Reporting all of `ListDamagedBlocks` at the first refusal changed nothing in the tester's case. A simulated disk of 64 MiB did not show the delay.

**Why the fix of E31 stays.** Without its refusal, a former spare's lost record can hide a change, which is a wrong answer.

**Test.** None yet.
