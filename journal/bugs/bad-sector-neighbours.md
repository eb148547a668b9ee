# Repair lost the readable neighbours of a bad sector

**Found by** an independent test of the operators' tools and devices.

**Symptom.** With one server lost and one bad sector on its peer's block device, re-mirroring stored up to 24 blocks as damaged.

**Cause.** After a failed read, `BlockReader` submitted one read for each block at once. The kernel merged them again, and they failed together.
Neither the simulated drive nor a FUSE file merges.

**Fix.** Those reads run one at a time.

**Cost.** A failed read takes one device round trip for each of its blocks.

**Test.** `NeighboursOfAnUnreadableBlockAreReadOneAtATime`.
