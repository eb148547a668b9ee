# Who sends the second copy, and where a write goes

Commit `a9e6134` holds both rejected designs as prototypes that follow the I/O path and **lack
recovery**; `src/base/prototype.h` there names the environment variables that select them. All runs
used that code: no TLS, one gateway thread, 6 servers on real files, 32-CPU AMD EPYC, ranges of three
alternating runs of about 1 s. The realistic load has skewed disks and blocks, 4, 16 and 64 KiB
requests and 5% misaligned writes, and every read is verified.

## The gateway writes both copies, or a primary forwards

The prototype adds the link delay to each data frame with a timer.

| | gateway writes both (**kept**) | primary forwards |
|---|---|---|
| write p50, depth 1 (µs) | 528-602 | 537-676 |
| the same with 250 µs each way | 1,122-1,237 | 1,565-1,712 |
| 4 KiB 60/40 IOPS | 102,000-111,000 | 107,000-118,000 |
| its CPU per operation, storage + gateway (µs) | 22-24 + 9-10 | 31-33 + 8-9 |
| realistic IOPS | 44,000-51,000 | 48,000-51,000 |
| realistic at 10,000 IOPS with the delay, p99 (ms) | 3.1-3.5 | 3.7-4.2 |

Forwarding halves the gateway's outgoing bytes, and so gains about 5% where its thread is the limit.
It costs a second round trip and a fifth more CPU. More gateway threads lift that limit instead.

## Redirect-on-write, or a data journal with in-place 64 KiB chunks

The prototype journals small writes, holds up to 4 MiB of them per device, and writes them back in
ascending order. Writes of a whole chunk skip the journal.

| | redirect-on-write (**kept**) | journal and chunks |
|---|---|---|
| write p50, depth 1 (µs) | 528-602 | 528-610 |
| 4 KiB write IOPS | 105,000-114,000 | 45,000-47,000 |
| 4 KiB 60/40 IOPS | 102,000-111,000 | 77,000-82,000 |
| realistic IOPS | 44,000-51,000 | 39,000-46,000 |
| device bytes per byte, batched | 1.09-1.11 | 1.89-1.90 |
| sequential read, fresh (MiB/s) | 1,191-1,307 | 1,206-1,271 |
| sequential read after random writes | 448-516 | 1,004-1,264 |

Chunks win only the last row. Their write-back memory held part of that small disk, so the same
commit was measured again with 8 disks of 256 MiB, fio, and an 8-CPU virtual machine:

| three alternating runs | redirect-on-write | journal and chunks |
|---|---|---|
| 4 KiB write IOPS, twice the size | 62,000-88,000 | 38,000-49,000 |
| then 4 KiB 60/40 IOPS | 99,000-102,000 | 62,000-77,000 |
| sequential read, fresh (MiB/s) | 1,870-2,192 | 1,914-2,096 |
| after random writes of 10% of the size | 1,618-1,735 | 1,941-2,423 |
| after 200% | 403-474 | 1,802-2,285 |

Recovery could only slow the prototype, so these are its best figures. Chunks read scattered data
almost five times as fast, but the main job is random writes. Redirect-on-write's merging decays on a
full device: at 86% it [keeps 82% of its IOPS](block-allocation.md), and chunks reach about 70% of
them at any fill level.
