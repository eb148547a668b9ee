# H57: a change of owner waits for an offline replica's slow device (open)

**Found by** an independent tester (a model) of overload.

**Symptom.** Each change takes up to 3 s, although the current replicas are fast.

**Cause.** The seal waits for the offline replica too.

**Tried.** No fix yet.

**Test.** The expected failure `SlowOfflineReplicaBugTest.KnownBugChangeOfOwnerWaitsForItsDevice`.
