# A server in a restart loop delayed unrelated segments by 20 s

**Found by** an independent test of the core.

**Symptom.** One server restarts every second. Both homes of another segment fail, one returns, and requests wait for 20 s (M4).

**Cause.** While any store starts, the leader lets a restarted replica wait for its peer, so that a cold start causes no bypasses.

**Fix.** A store's fourth start in a row, each within 5 s of the last, no longer counts. The wait ends after 10 s in any case.

**Cost.** A cold start bypasses the servers that come over 10 s after their peers. That was not measured at scale.

**Test.** `JointCopyTest.RestartLoopOfAnotherServerDelaysNoSegment`.
