# H48: a grandchild's gateway missed an unlink, and waited without metadata servers (partly open)

**Found by** an independent tester (a model) of takeovers.

**Symptom.** The gateway is cut off while the middle disk is flattened, and the metadata servers then fail. Its reads wait.

**Cause.** It still sent them to the former grandparent, whose servers no longer admit it.

**Fix.** The unlink marks the disk as flattened, and the leader then describes it to its servers with the epoch of each segment's config. A replica that is `current` in that config or a later one
reports a record for every block, in the reply that carries the data: its holes count as whiteouts. The gateway keeps its link and its one rule, and so has nothing to ask the parent.
A read that has waited 2 to 4 s for the parent sends a `kUnlinkQuery`. A positive answer only clears the lists of records and restarts the read.

**Why that is safe.** Every fill was acknowledged before the unlink, and the epoch is that of a config after it. A `current` replica holds every acknowledged write, so its holes are the disk's holes.
A replica that missed the fills is in no such config. It reports the blocks as absent, and the read waits for the parent, as before. No answer of one replica applies to another one's reply.

**Built and undone** (`b0ee98f0`). A positive answer made the gateway skip the parent in every segment. An independent tester (a model) of that fix then **read zeros** from a server that had been cut
off with the gateway, and a partial write stored them. That tester's script now gets no wrong read in any of its modes.

**Rejected,** without code. An unlink that waits for the gateways of all descendants would let one dead gateway block every flatten. Admitting that gateway at the former
grandparent for longer would let it read a snapshot that `disk recover` may since have changed.

**Cost.** The unlink must happen at feature level 4. The first read of each ancestor waits up to 4 s. A flattened disk's description grows by a few bytes for each segment.

**What remains.** If the flattened disk's own owner misses the unlink, its trims still ask the former parent, and wait for a leader. A trim without whiteouts would show the parent again
if a delayed view or a metadata recovery kept the link.

**Tests.** `MissedUnlinkTest`, in which `ReplicaThatMissedTheFillsHidesNoData` fails if the gateway trusts the query alone, and `MissedUnlinkRequestTest`.
What remains is the expected failure `FaultBugTest.KnownBugTrimOfAnOwnerThatMissedItsUnlinkWaitsForALeader`, and
`MissedUnlinkInUpgradeTest.KnownBugReadWaitsForALeaderBeforeLevel4` for an unlink before level 4.
