# H48: a grandchild's gateway misses an unlink, and waits without metadata servers (open)

**Found by** an independent tester (a model) of takeovers.

**Symptom.** The gateway is cut off while the middle disk is flattened, and the metadata servers then fail. Its reads wait.

**Cause.** It still sends them to the former grandparent, whose servers no longer admit it.

**Considered,** without code. An unlink that waits for the gateways of all descendants would let one dead gateway block every flatten. Admitting that gateway at the former
grandparent for longer would let it read a snapshot that `disk recover` may since have changed.

**Built and undone** (`b0ee98f0`). After 2 s of waiting, the gateway asked the clone's servers whether the disk still had a parent, and otherwise stopped reading the parent. That ended the wait.
But an independent tester (a model) of the fix then **read zeros**. One server's answer applied to every segment, whose configs the gateway still had from before the flatten. A server that had been cut
off with the gateway admitted those reads, and lacked the fills. A partial write then stored the zeros. A wait is better than that.

**What a fix needs.** The replica that reports a block as absent must itself say that the disk is unlinked, in that reply. Its test needs a replica that has missed the fills.

**Tests.** The expected failures `FaultBugTest.KnownBugGrandchildThatMissedAnUnlinkWaitsForALeader`, and `KnownBugTrimOfAnOwnerThatMissedItsUnlinkWaitsForALeader` for the flattened disk's own gateway.
