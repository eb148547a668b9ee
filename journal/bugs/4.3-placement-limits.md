# 4.3 and 4.5: limits of the placement (open)

**Found** during development, and recorded as limits.

**A slot outgrows its device.** Writes then get `ENOSPC` while other servers are empty, and status reports `disk_oversized`. The slot count fixes the
segment and block index of every record, which data checksums cover too. Splitting a slot would rewrite the disk under a second geometry, which is a new
feature; export and import with more `--slots` does that offline. `KnownBugDiskCannotOutgrowTheDevicesOfItsSlots` shows it.
Refusing a `--slots` or `disk resize` whose slot could outgrow a device was rejected. A size says nothing about the data of a thin disk: a sparse image of 256 TiB and every
import from a pipe would be refused in a large cluster, and snapshots make any slot grow.

**Indexes fill a server's memory.** Status reports `memory_full`, but the planner knows only device space. No fix was attempted, since heartbeats would
need another field, and every limit of the planner a second resource. `KnownBugUsableCapacityIgnoresTheMemoryOfIndexes` shows it.

**Segments of one disk differ in size.** An independent test noticed that `HasSpaceForCopy` uses a disk's mean replica size. So do the planner and the
usable capacity. In a simulation, five servers lost one, and each disk had all its data in one of 16 segments. With 26% of a device in such a segment, all 16 runs ended
healthy. With 39%, the 13 runs below 76% of the usable capacity did, and two of the three at 90% kept one copy of a segment. A move that had stalled at 98% of its
target ended once the planner had relieved that device. Many runs refused writes early, at 90% of a device.
An exact size in `HasSpaceForCopy` alone was rejected: the planner would keep a target that never fills, so the copy would wait without end. A fix needs a size for
each slot in the heartbeats, the planner and the capacity. `KnownBugUnevenSegmentsExceedTheReserve` shows it.

**A slot without a legal target stays, and two copies can share a rack.** Neither is a defect. A target is illegal if it lacks the space, or would hold both
copies. The planner gives up rack separation only where the alternative is one copy, and status reports `copies_in_one_rack`.
