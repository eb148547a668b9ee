# KL11: after a handover, an overtaken read saw the later write

**Found by** the simulator with `PETAL_TEST_HANDOVERS=1`: seed 9000356 at `8380c87c`, and seed 8301300 at `2dae4c4d`. Both run other schedules today.

**Symptom.** A clone's read or extent query waits for the parent, and a write overtakes it. Without a handover, it returns the state before that write. After one, it returned the write's data.

**Cause.** The successor started every read again, behind the requests that had overtaken it.

**Fix.** The saved state of an overtaken request has its partial result, and the blocks that await the parent. The successor reads those from the parent alone, which never changes.
It reads the remaining blocks as usual: no write overtakes a request on blocks that await the disk's own replicas.
A [void lease](km7-clock-lag.md) or an unlink of the parent still restarts a read, with or without a handover. It then waits for the writes that have overtaken it.

**Cost.** A read of several stripes records its finished parts. The saved state includes the buffers of overtaken reads.

**Test.** `OvertakenReadHandoverTest`. All its cases fail without the fix. The checker accepts "allocated" for any block, so those for queries also require the holes that the later write fills.
