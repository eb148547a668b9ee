# Applying partial blocks on the servers

## Problem

A write of a part of a block first read that block through the gateway. That costs a round trip, and three transfers of 4 KiB
for 512 bytes. The target was twice the rate of 0.5.0 at depth 1. [The manual](../docs/partial-blocks.md) has the rules.

## Designs

The difficulty is a patch that has a version, and then reaches a replica without the base block: a new spare, or a damaged copy.
Only the last design was built.

| design | verdict |
|---|---|
| The replica stores the patch beside the missing base. | A new kind of record, which sync, merge, scrub and salvage would all have to understand. |
| The replica marks the block as damaged. | The write has one copy, and a transient read error destroys acknowledged bytes. |
| Each reply carries the whole block, for replicas that turn out to need it. | It keeps two of the three transfers, and does not help if the reply is lost. |
| The gateway caches recent partial blocks. | It helps only sequential writers, whose queued requests are already merged. |
| **The replica refuses, and the gateway sends the whole block under the same version.** | No change of format or of repair. The patch is idempotent, so any current replica may answer that read. |

If every copy is damaged, the version must be given up. An empty write in its place is unsafe, because a delayed duplicate could still
be applied after a transient error. A new generation rules that out, as it does for a write that met a full device.

If one copy is damaged and the other replica fails with the patch in flight, the segment's writes wait for that replica. Before, only
that block waited. Continuing would abandon a patch that the absent replica may have applied, and it would then copy the damage over the last intact copy.

## Measurements

`bench/io-path --rows 'file/write-(512b-|misaligned-|)d1/nbd' --seconds 1.5 --data-mib 128`, on an idle 32-CPU AMD EPYC virtual machine
with files on one ext4 disk. Writes a second: median (range) of three alternating runs.

| | 4 KiB, aligned | 512 bytes | 4 KiB, misaligned |
|---|---|---|---|
| 0.5.0 | 1,149 (877-1,235) | 909 (745-1,132) | 811 (695-968) |
| 0.6.0 without patches | 1,073 (1,059-1,411) | 1,082 (774-1,086) | 829 (631-929) |
| first attempt | 1,076 (1,054-1,206) | 1,236 (1,079-1,318) | 691 (621-747) |

**The target is missed.** Patches alone gain 1.14 times at 512 bytes, which then run as fast as aligned writes. That is the limit: in 0.5.0
the read took only a fifth to a third of the time, and the rest is the commit.

**A wrong guess** made misaligned writes slower. Their two patches were to be released together if they had the same arrival time, which holds only on
a simulated clock. On a real one, the first patch could start a commit that the second had to wait for. The second attempt groups the arrivals of 100 µs.
A misaligned write took 4.6 device writes on each replica where an aligned one took 3.0. It now takes 2.6, against 2.4 with the intent log.

The second attempt was timed only on an overloaded machine (`--seconds 1 --data-mib 64`), together with later changes to the intent log.
Its ranges are too wide to show that the target is met:

| | 4 KiB, aligned | 512 bytes | 4 KiB, misaligned |
|---|---|---|---|
| 0.5.0 | 172 (154-283) | 152 (144-161) | 162 (144-230) |
| first attempt, without the intent log | 193 (138-214) | 172 (160-383) | 96 (86-205) |
| second attempt | 300 (193-460) | 346 (214-497) | 192 (97-202) |
