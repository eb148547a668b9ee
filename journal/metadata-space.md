# Metadata space: one resource instead of two

## Problem

In 0.3.0 a store's metadata had to fit in a fixed log. Writes stopped at 1/4 of it, trims at 1/3, and at 0.38
the store failed at every start, because a deletion must pay for checkpoint images that no longer fit. Nothing
above the block store knew these limits: not the gateway's `ENOSPC` check, the choice of spares, the planner or
`status`. Three ordinary workloads reached them: many empty disks, snapshot churn, and scattered trims on spares.
The simulator's first 100 seeds finished 14 checkpoints in all, and never came near a limit.

No fixed share is enough. A 4 TB device has 16 bytes of metadata for each block. A block needs 8 when written
densely, 24 when it is alone in its snapshot's layer of a page, and 36 when it is alone in its page.

## Options

Only the last was built; the others were rejected on paper.

| option | result |
|---|---|
| A larger log | 36 bytes a block need 3.6% of each device. It does nothing for existing stores, replicas or tombstones. |
| A second resource, reported in heartbeats and replies | Every fill limit, the planner and `status` would exist twice. A device with free blocks would return `ENOSPC`. A failed store would still need a rescue path that nothing else tests. |
| At `Open`, drop empty replicas and rewrite the log | The only copy of the state is in the log that is rewritten, so it needs data blocks anyway. Snapshots can fill a log without any empty replica. |
| **Chosen:** the log overflows into data blocks, whose reservation counts as used space | No protocol change. Every limit on data now covers metadata, and the rescue is the ordinary write path. |

The commit block had no free byte, but the upper half of one counter was always zero, and now names the last
overflow block. Links point backwards, because the last block of a full 0.3.0 log is already written. With 12
links in a header, recovery reads one block in 11 serially.

The leader still refuses disks and snapshots beyond 1/64 of a device. Otherwise empty disks could take all of its
capacity, and the refusal would arrive as a guest's `ENOSPC`.

**Wrong guess.** The old estimate of 160 bytes for each replica seemed harmless. On a store that 0.3.0 had filled
it reported 123% used, and overwrites hung. An empty replica takes 109. The accounting is now exact, and only
the admission of new replicas assumes that each may get a gap.

## Merging the layers of deleted snapshots

| direction | result |
|---|---|
| Up, into the next live layer | A write can still arrive in a dead layer, as the replayed tail of an aborted snapshot. An older record that had moved above it would hide it. |
| **Chosen:** down, into the lowest layer of the group | Later writes always lie above. But repair replaces "the layers below a newer write", which may now hold that write, so it must stop at the start of the group. |

`Restore`, the match of damaged records and the replay of a tail compared layer numbers between replicas. They
now compare groups, and compaction waits for the feature level.

The collector restarted at the first block of the lowest segment after each change of the layers, so frequent
snapshots starved the rest. It now takes segments in turn, and finishes a pass before it repeats it.

## Trims on spares

A spare cannot tell a hole from data that it lacks, so it kept 28 bytes for each trim, up to the virtual size.
Dropping the spare at a quota breaks P7, and making it copy the segment costs far more than the trims. The owner
can tell: it holds the range's lock, and a current replica lists the extents. A trim of a hole is then a read.
That costs one more round trip for a trim of data, only while a member has a gap. Tombstones of longer trims,
and those from 0.3.0 gateways, stop at 85% of the device.

## Memory

The log's limit had never bounded memory: a page costs about 300 bytes, so a 4 TB device could hold 130 GB of
sparse index. The stores of a server now add their estimates to one budget, which has the fill limits of a
device. An equal share for each device was simpler, but would refuse writes early on a server with unequal
devices. The resident size is exact, but need not fall after a deletion. The planner does not see this budget.
