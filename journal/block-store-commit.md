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
