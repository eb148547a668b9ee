# `disk recover` failed with every `--give-up`

**Found by** an independent test of the operators' tools.

**Symptom.** Two reused spares had overflowed their change logs, and the survivor was lost. The command refused the segment with each of the three names.

**Cause.** The three replicas were pairwise ambiguous, and the option took one server.

**Fix.** It is repeatable. A test of that found that the oldest of the named replicas won. The one that can have the later write now does.

**Cost.** The request's field is now repeated, with the same encoding.

**Test.** `OverflowedRecoveryTest.GivesUpTwoOfThreeAmbiguousReplicas`. The reproduction script names one server at a time, and passes once it names two.
