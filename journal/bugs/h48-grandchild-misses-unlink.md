# H48: a grandchild's gateway misses an unlink, and waits without metadata servers (open)

**Found by** an independent tester (a model) of takeovers.

**Symptom.** The gateway is cut off while the middle disk is flattened, and the metadata servers then fail. Its reads wait.

**Cause.** It still sends them to the former grandparent, whose servers no longer admit it.

**Tried.** No fix yet.

**Test.** The expected failure `FaultBugTest.KnownBugGrandchildThatMissedAnUnlinkWaitsForALeader`.
