# 4.3 and 4.5: limits of the placement (open)

**Found by** developers (models), who recorded them as limits.

**A slot outgrows its device.** Writes then get `ENOSPC` while other servers are empty, and status reports `disk_oversized`. The slot count fixes the
segment and block index of every record, which data checksums cover too. Splitting a slot would rewrite the disk under a second geometry, which is a new
feature; export and import with more `--slots` does that offline. `KnownBugDiskCannotOutgrowTheDevicesOfItsSlots` shows it.

**Indexes fill a server's memory.** Status reports `memory_full`, but the planner knows only device space. No fix was attempted, since heartbeats would
need another field, and every limit of the planner a second resource.

**A slot without a legal target stays, and two copies can share a rack.** Neither is a defect. A target is illegal if it lacks the space, or would hold both
copies. The planner gives up rack separation only where the alternative is one copy, and status reports `copies_in_one_rack`.
