# core-1: with one server left, the usable capacity is 0 (open)

**Found by** an independent tester (a model) of the core.

**Symptom.** After the expulsion of all other servers, `snapshot rollback` is refused for lack of space. Guests still write.

**Cause.** `ComputeMirroredBytes` returns 0 for one server.

**Tried.** Counting that server's space would also admit a drain that leaves one server, so that check needs its own rule first.

**Test.** The expected failure `ExpulsionBugTest.KnownBugLastServerHasNoUsableCapacity`.
