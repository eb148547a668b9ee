# H48: a grandchild's gateway misses an unlink, and waits without metadata servers (open)

**Found by** an independent tester (a model) of takeovers.

**Symptom.** The gateway is cut off while the middle disk is flattened, and the metadata servers then fail. Its reads wait.

**Cause.** It still sends them to the former grandparent, whose servers no longer admit it.

**Considered,** without code. An unlink that waits for the gateways of all descendants would let one dead gateway block every flatten. Admitting that gateway at the former
grandparent for longer would let it read a snapshot that `disk recover` may since have changed. The servers of the middle disk could report the unlink in their replies, which needs a new field
on the read path.

**Test.** The expected failure `FaultBugTest.KnownBugGrandchildThatMissedAnUnlinkWaitsForALeader`.
