# Roofline of the I/O path

Measured on an idle 32-CPU AMD EPYC virtual machine with one virtio disk (write-back cache, no FUA).
Figures are medians; runs vary by about 20%.

## Work per 4 KiB operation

| | read | durable write |
|---|---|---|
| socket round trips | NBD, and one TCP | NBD, and two TCP in parallel |
| device operations | 1 read | per copy: data and commit block in parallel, then 1 flush |
| wake-ups in series | 5 | 8: a flush enters and leaves an io_uring worker thread |
| checksums, AES-GCM passes over the data | 1, 2 | 2, 4 |

| part | cost |
|---|---|
| fio against `nbdkit null` | 74 µs for a read, 77 for a write |
| a TCP round trip | assumed equal to that: it is the same two wake-ups |
| device read | 59 µs |
| two writes and a flush on each of two files of the one disk | 212 µs |
| **roofline, read and write** | **207 µs and 366 µs** |
| 1 MiB sequential: read, and write with two copies | 2,940 and 930 MiB/s (the write ranged from 660 to 1,350) |
| CPU of one unreplicated device operation in fio | 23 to 25 µs |

A profile at depth 1 has 21% of the daemons' time in `_raw_spin_unlock_irqrestore` (wake-ups) and
12% in notifying the virtio queue. No function of petal has more than 1.3%.

## Attempts that gained nothing

A small io_uring program, 1,500 commits, one run:

| commit | one file (µs) | two files |
|---|---|---|
| two writes, then a flush (**kept**) | 135 | 212 |
| one 8 KiB write, then a flush | 129 | 190 |
| two writes with `RWF_DSYNC` | 175 | 284 |
| one write with `RWF_DSYNC` | 178 | 168 |
| linked: write, write, flush | 260 | 325 |

Wrong guess: that each write costs 43 µs. Parallel writes overlap, and the second costs 6 to 22 µs.

Through NBD at depth 1, without TLS, three runs:

| change | write p50 (µs) | decision |
|---|---|---|
| none | 528, 578, 602 | |
| `RWF_DSYNC` for a lone write | 561, 578, 602 | no gain |
| the same without the commit block: an upper bound for storing it beside the data | 502, 510, 553 | within the range; not worth a chain of commit blocks in recovery |
| poll for 100 µs before sleeping | 700, 725, 766 | worse |
| poll for 1 ms | 1,565, 1,581, 1,597 | worse; the woken thread waits behind the polling one. With `sched_yield` it [gains](polling.md). |

A minimum time between loop iterations while more than 16 requests are queued, to share wake-ups and
TLS records; 60/40 at depth 256, TLS, four gateway threads, three runs:

| time per queued request, limit | IOPS | CPU per operation (µs) |
|---|---|---|
| none (**kept**) | 107,000 to 125,000 | 65 to 73 |
| 4 µs, 200 µs | 97,000 to 104,000 | 68 to 75 |
| 8 µs, 400 µs | 92,000 to 98,000 | 63 to 69 |
| 16 µs, 800 µs | 79,000 to 85,000 | 59 to 65 |

A server that has several device requests in flight can instead ask io_uring to wake it only after that
many completions, or a timeout. Two gateway threads, a shared machine, two runs:

| wait | IOPS | servers' context switches per second | CPU per operation, storage + gateway (µs) |
|---|---|---|---|
| none (**kept**) | 85,000, 91,000 | 29,000, 32,000 | 37 + 18, 35 + 16 |
| up to 300 µs | 91,000, 89,000 | 21,000, 21,000 | 33 + 20, 35 + 21 |
| up to 600 µs, for three times as many | 65,000, 65,000 | 14,000, 15,000 | 37 + 26, 36 + 26 |

What the servers save, the gateway spends: it is less busy, so its own batches shrink.

## What a file costs

A trace of scheduler and block events showed two costs that the roofline's loop over one file hides.

- ext4 without a journal writes the inode before every flush for which a timestamp has changed. That is
  a third serial device request, of 50 to 100 µs. At depth 1 it occurred in 126 of about 250 commits,
  because each of six files is written about once per timer tick. `O_NOATIME` removes the reads' share.
  Nothing in user space suppresses the modification time. A raw device has neither.
- The first write to a block of a sparse or preallocated file goes through a worker thread, and changes
  the extent tree. The benchmarks use prewritten files, as the peers did.

A server at 2,500 client IOPS makes 1,500 reads and 1,900 commits a second, with 9,300 context switches.
88% of its profile is the kernel, 46 points of it wake-ups and 7 virtio notifications; petal's code is 9%.

## Two small gains

- **Writes within one block** each waited for a read and a commit. Those that are queued now share
  one. A log of 512-byte appends at depth 8 went from 2,159, 2,280 and 2,596 to 8,491, 10,309 and
  10,686 IOPS. The first version also merged whole-block writes, and the simulator failed 14 of 200
  seeds, because such a write's own content never reached a device. They are no longer merged.
- **The range lock** scanned all requests in flight: 20% of the client thread at depth 512. Counters
  by block now skip the scan. One disk in memory went from 121,000 to 146,000 IOPS, but these are
  single runs in different virtual machines, with other changes in between.
