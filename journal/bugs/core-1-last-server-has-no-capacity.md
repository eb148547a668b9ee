# core-1: with one server left, the usable capacity was 0

**Found by** an independent tester (a model) of the core.

**Symptom.** After the expulsion of all other servers, `snapshot rollback` was refused for lack of space. Guests still wrote.

**Cause.** `ComputeMirroredBytes` returns 0 for one server, and also limited the servers that are not expelled.

**Fix.** A sole remaining server counts with one copy of all data. The capacity of all members still bounds the result. A drain that leaves one server is still
refused, because it lowers that bound to 0.

**Cost.** None.

**Test.** `ExpulsionBugTest.LastServerHasUsableCapacity`.
