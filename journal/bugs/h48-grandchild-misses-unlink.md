# H48: a grandchild's gateway missed an unlink, and waited without metadata servers

**Found by** an independent tester (a model) of takeovers.

**Symptom.** The gateway is cut off while the middle disk is flattened, and the metadata servers then fail. Its reads wait.

**Cause.** It still sent them to the former grandparent, whose servers no longer admit it.

**Fix.** Once a read has waited 2 to 4 s for a parent, the gateway asks the clone's own servers every 2 s whether they know it without a parent (`kUnlinkQuery`). If so, it restarts the read as after a view
without the link, and sends later reads to the clone alone until its next view.

**Why that is safe.** A server learns it only from the leader, after the unlink is committed. All fills were acknowledged before that commit, so every later read of the clone alone has the whole content.
Writes and trims still follow the view: a trim without whiteouts would show the parent again if a delayed view or a metadata recovery kept the link.

**Rejected.** An unlink that waits for the gateways of all descendants would let one dead gateway block every flatten. Admitting that gateway at the former
grandparent for longer would let it read a snapshot that `disk recover` may since have changed.

**What failed.** As an ordinary read, the query delayed a write of its block while the clone's servers were paused.

**Cost.** It needs feature level 4. The first reads wait up to 4 s.

**What remains.** If the flattened disk's own owner misses the answer to its unlink, and the metadata servers fail, its trims still ask the former parent, and wait for a leader.
The expected failure is `KnownBugTrimOfAnOwnerThatMissedItsUnlinkWaitsForALeader`.

**Tests.** `GrandchildThatMissedAnUnlinkReadsWithoutALeader` and `ReadThatALinkedParentDelaysReturnsItsData` in `FaultBugTest`.
