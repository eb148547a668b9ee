# Undoing the effects of random overwrites

## Problem

Each write goes to a new location. After two random overwrites, a sequential read made 214 device reads per MiB
instead of 4, at a third of its fresh rate. At 86% full, free blocks are isolated too, and random I/O lost a
quarter of its IOPS. The targets are 80% of the fresh rate a minute later, and a loss of at most 15%.
[Earlier models](block-allocation.md) rejected moving data for its write amplification, and for a map from
locations to blocks that would take half the index's memory.

## Options

`bench/workloads --suites aging --seconds 3`: 2 servers with 3 prewritten files each on one ext4 disk, an idle
32-CPU AMD EPYC virtual machine, three alternating runs. Thousands of IOPS at 60% reads, directly after three
overwrites. The last column is from `block_store_bench defragmentation --device-mib 256`, at 86% full.

| policy | 4 KiB, 21% full | 4 KiB, 86% | 80/20, 86% | 4 to 64 KiB, 21% | 4 to 64 KiB, 86% | device writes a write; bytes a byte |
|---|---|---|---|---|---|---|
| each batch starts in the longest run (`c9c4673`) | 117, 111, 108 | 88, 87, 75 | 84, 102, 92 | 51, 48, 47 | 34, 33, 33 | |
| **chosen:** batches continue each other, and data moves in idle time (`cee35ad`) | 112, 117, 100 | 83, 93, 78 | 89, 97, 87 | 54, 50, 52 | 33, 37, 32 | 0.64; 1.06 |
| that, and cleaning under load (`667abc4`, removed) | 123, 121, 110 | 49, 50, 45 | 47, 49, 46 | 48, 49, 51 | 24, 24, 20 | 0.17; 3.76 |

**Cleaning under load** reads the emptiest 256 KiB groups and packs their blocks, as a log-structured store does.
The guess was that a disk that is limited by requests would gain from a quarter as many writes. It lost 41%.
The likely cause is bandwidth: it reads and writes about 1 GB/s, which is near the disk's limit.

**Continuing the last batch's run** changed no IOPS figure beyond the range. It stays because a stream of small
batches used to start a new empty group each, so a trim of sequential data emptied no group and nothing could
be discarded. A test of discards found that.

**The IOPS target is missed:** the loss is 21 to 25% at 4 KiB, 13 to 18% with skew, and 25 to 40% with mixed sizes.
An allocator that moves nothing is at [its bound](block-allocation.md#the-bound), and moving under load costs more
than it saves on this disk. A physical SSD was not measured.

## Defragmentation in idle time

`bench/workloads --suites scan --seconds 5` at 86% full, on a machine of the same type. MiB/s of three
alternating runs. The old version moves nothing, so its last read came after 5 s.

| | fresh | after two random overwrites | a minute later | device reads per MiB |
|---|---|---|---|---|
| `c9c4673` | 1,234, 1,247, 1,587 | 383, 449, 546 | 336, 411, 449 | 4, 214, 214 |
| `7ce7df5` | 985, 1,222, 1,678 | 394, 416, 524 | 1,183, 1,404, 1,572 | 4, 214, 4 |

Rewriting a stripe uses up a free extent and frees only isolated blocks, so a full device also needs groups
evacuated. Their blocks go into other groups' gaps, which takes 0.7 moves for a freed block; packing them takes 2.4.
Wholly scattered data takes 1.00, 1.18 and 1.47 moves a block at 20%, 50% and 86% full.

No reverse map is needed. The evacuator chooses a sixteenth of the groups, and finds their blocks in one scan
of the index.

Slow random writes with pauses would rewrite a stripe for every three blocks written. So moves spend a credit of
two for each written block, which bounds the write amplification at about 3. A burst of three overwrites costs 1.4
to 1.6 in all. Defragmenting only what a scan has read would cost less, but never helps the first scan.

## Discards

A group is discarded after 10 to 20 s without use, so space that writes reuse at once is not punched out of a
file and allocated again. `fallocate` on a block device writes zeros instead of discarding, and the io_uring of
Linux 6.1 has no discard, so a short-lived thread calls `BLKDISCARD`.
