# The device requests of a lone commit

## Problem

A lone write takes three device requests in two steps: data and commit block in parallel, and then a
flush. About every 58th write adds a log block to the first step. io_uring runs the flush on a worker
thread, which costs two more wake-ups. The first measurements ([roofline](roofline.md)) issued
commits back to back, so no CPU slept in between.

## Options

A small io_uring program with 300 µs between commits, on a 4-CPU virtual machine, p50 of 1,500 (µs).
For the last column, the kernel was told that the disk is write-through, as most data-centre SSDs are.

| commit | volatile cache without FUA, three runs | write-through, one run |
|---|---|---|
| two writes, then a flush | 277, 329, 403 | 264 |
| one 8 KiB write, then a flush | 269, 322, 421 | 245 |
| two writes with `RWF_DSYNC` | 275, 306, 362 | **121** |
| one 8 KiB write with `RWF_DSYNC` | 246, 253, 313 | 104 |
| two writes, then `fdatasync` on the loop's thread | 190, 214, 209 | 128 |
| the two writes alone | 107, 114, 126 | 123 |

Commit `5b22439` holds prototypes, and `bench/commit-modes` there runs them through NBD. In the first
version each mode had its own cluster, and the machine drifted by more than they differ; they now
alternate every 200 ms. An idle 32-CPU machine, volatile cache without FUA, median of six runs, and
the range of the change within a run:

| commit | p50, 1 job (µs) | change | p50, 4 jobs | change |
|---|---|---|---|---|
| flush | 712 | | 1,091 | |
| `RWF_DSYNC` on both writes | 714 | +2% to -5% | 1,043 | -1% to -8% |
| `fdatasync` on the loop's thread | 683 | +1% to -10% | 1,043 | -4% to -7% |
| data and commit block in one `RWF_DSYNC` write (no recovery) | 639 | -9% to -12% | 872 | -19% to -23% |

## Decision

- **`RWF_DSYNC` where the device has FUA or no volatile cache**, for batches of up to 4 writes. It
  halves the commit there. Elsewhere it gains little and costs a flush for each write, so the flush
  stays. No device with FUA was available; the simulated drive models one.
- **No blocking `fdatasync`.** One hung device would stop every device and socket of its thread.
- **No single request**, although it gains 10%. Commit blocks would move through the data area, which
  needs a new format. Each would need a free neighbour, so lone writes would consume long runs where
  they now fill holes ([allocation](block-allocation.md)), and an aged device would fall back to two
  writes. A data copy beside a fixed commit block avoids that, but costs 3 device bytes per byte.

## With polling: where the rest goes

A write through NBD took 1.5 times its roofline, against a target of 1.3, so it must lose 14%. Servers now
[poll](polling.md) during a lone commit, which changes what a wake-up costs. Commits `cf30b0e` and `28e4a39`
hold further prototypes, and `bench/commit-modes` there alternates them every 50 ms. Depth 1 on an idle 32-CPU
machine, ext4 without a journal, volatile cache without FUA; p50 in µs for two sets of three runs:

| commit | 48 s per run | change | 24 s per run | change |
|---|---|---|---|---|
| flush on an io_uring worker (**kept**) | 582, 581, 533 | | 535, 582, 571 | |
| `RWF_DSYNC` on both writes | 594, 585, 552 | +1 to +4% | | |
| one request (no recovery) | 535, 519, 489 | -8 to -11% | | |
| no inode write: `fdatasync` of the parent directory | 553, 549, 516 | -3 to -6% | | |
| `IOCB_CMD_FDSYNC`, which runs on a kernel worker of the polling CPU | 557, 551, 511 | -4 to -5% | 498, 536, 529 | -7 to -8% |
| that, and the loop updates the timestamp so that no write needs a worker | 557, 550, 515 | no more | | |
| that flush without the inode write | 520, 511, 481 | -10 to -12% | | |
| a flush thread of our own, pinned to the polling CPU | | | 537, 580, 566 | 0 to -1% |
| that thread without the inode write | | | 486, 529, 519 | -9% |

Runs of 8 s were useless: their modes differed by less than the noise. No prototype reaches 14%, and each
that gains has a price:

- **AIO** looked free, because it is the same `fdatasync`. But a process with an AIO context waits in the
  kernel before it closes its descriptors. A pipe of a killed test process closed after 54 to 150 ms instead
  of 0.2 to 0.5. Failover after a crash starts at the connection reset, so that would about double the stall,
  which matters more than 30 µs.
- **Flushing through another file** is durable only if every extent is initialized and the kernel sends a
  flush for a clean file. No interface promises the latter, and a kernel that stops would lose acknowledged
  writes silently. A raw device has no inode to write, so it gets that gain without the risk.
- **One request** gains no more than those two together. Its recovery would search the data area for commit
  blocks, and tell a damaged one from the end of the chain. The costs above remain too.

So the commit is unchanged, and the target is missed on files of this disk.
