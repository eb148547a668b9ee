# An interrupted merge under a seal started again at its first block

**Found by** an independent test of the core. It broke R4.

**Symptom.** On slow devices, each attempt was interrupted before its end, so the segment never served.

**Cause.** Such a merge stores no cursor, because its target may include writes that are abandoned later.

**Fix.** The change log already lists each installed range with its lowest layer. A repeated merge reads the source's index, and omits the blocks that a repair of the
present run has replaced from that layer up.

**Cost.** One pass over the source's index. A merge whose source has advanced, also by a change of generation, starts a new run and copies again.

**Test.** `JointCopyTest.InterruptedMergeUnderASealResumes`.
