# Measurements of earlier builds

These sections were in the manual until 0.6.0. [Performance](../docs/performance.md) and [failures](../docs/failures.md) have the current figures.
**Unless a section names a release, its figures are from 0.3.0 or earlier.**

Machines A and B are virtual machines with 32 CPUs (AMD EPYC), 126 GiB, and ext4 on one virtio disk. A has Linux 7.3, and B, which ran nothing else, Linux 6.18.

## Cost of the fixes in 0.6.0

Machine B ran `bench/run --seconds 3 --disk-mib 128` with 0.5.0 and a development build (`6519cf9` with the include of `6a9a98c`)
alternately, three times each. That build precedes the [intent log](../docs/intent-log.md). The table has every run.

| measure | 0.5.0 | 0.6.0 |
|---|---|---|
| write p50 at depth 1 (µs) | 804, 780, 678 | 735, 747, 805 |
| read p50 at depth 1 (µs) | 265, 273, 237 | 248, 247, 276 |
| 60/40 IOPS, 8 disks at depth 32 (thousands) | 95, 102, 106 | 103, 88, 110 |
| write p99 in that run (ms) | 7.7, 7.8, 7.6 | 7.1, 8.8, 8.1 |
| CPU per operation (µs) | 58, 56, 55 | 54, 62, 53 |
| longest stall at a kill, at 80% load (ms) | 30, 26, 28 | 26, 25, 42 |
| the same, including the server's return (ms) | 31, 37, 39 | 56, 35, 69 |

All ranges overlap, so three runs establish no cost. The stall at the server's return was longer in two of them.

## Three copies

Machine B ran `bench/compare --copies 2 3 --no-roofline --disk-mib 128 --seconds 3 --rounds 1` twice, with the same build of 0.6.0.

| measure | two copies | three copies |
|---|---|---|
| write p50 at depth 1 (µs) | 913, 848 | 913, 5,276 |
| read p50 at depth 1 (µs) | 281, 268 | 259, 257 |
| 60/40 IOPS, 8 jobs at depth 32 (thousands) | 89, 78 | 82, 70 |
| write p99 in that run (ms) | 7.7, 12.4 | 10.4, 13.4 |
| CPU per operation (µs) | 61, 64 | 69, 68 |
| 1 MiB sequential write (MiB/s) | 708, 521 | 628, 217 |
| 1 MiB sequential read (MiB/s) | 1,792, 1,725 | 1,892, 1,932 |

Three copies kept 92% and 89% of the IOPS, against a target of 70%. The first run met the target of at most 1.25 times the write
latency, and **the second missed it, at 6.2 times**. The cause is not established.

Beside Ceph 16 without encryption, a machine with 32 AMD EPYC cores and ext4 files ran `bench/compare --copies 2 3 --no-roofline --disk-mib 256 --seconds 4 --rounds 5 --ceph-script SCRIPT`
with the development build `4097c973`. These are the median and range of the alternating rounds:

| measure | two copies | three copies | Ceph, three copies |
|---|---|---|---|
| write p50 at depth 1 (µs) | 5,014 (618-8,978) | 709 (569-7,111) | 14,221 (11,731-15,663) |
| read p50 at depth 1 (µs) | 1,036 (289-1,188) | 255 (224-301) | 545 (444-627) |
| 60/40 IOPS, 8 jobs at depth 32 (thousands) | 57 (38-97) | 59 (49-88) | 12 (10-14) |
| write p99 in that run (ms) | 14 (8-47) | 19 (13-23) | 82 (70-409) |
| CPU per operation (µs) | 74 (54-89) | 67 (62-74) | 1,093 (1,058-1,165) |
| 1 MiB sequential write (MiB/s) | 1,212 (793-1,422) | 162 (149-202) | 142 (118-166) |
| 1 MiB sequential read (MiB/s) | 2,070 (1,872-2,418) | 2,175 (2,074-2,388) | 7,696 (5,976-8,072) |

The rounds differ by up to 15 times, probably because the virtual disk was throttled. **So this run does not compare two copies with three,** and its sequential writes
may show only that limit.

## Cost of the fixes in 0.5.0

Machine B ran 0.4.0 and the development build `e055b17` alternately, three times each, through NBD. The table has every run.

```sh
bench/vm-cost --protocol nbd --seconds 3
bench/failover --scenario kill --faults 1 --seconds 4
bench/repair --disk-mib 200 remirror:0
```

| measure | 0.4.0 | 0.5.0 |
|---|---|---|
| write p50 at depth 1 (µs) | 489, 455, 526 | 797, 647, 719 |
| read p50 at depth 1 (µs) | 228, 211, 236 | 265, 217, 252 |
| 60/40 IOPS, 8 disks at depth 32 (thousands) | 132, 129, 133 | 113, 115, 106 |
| peak IOPS of the skewed load in `bench/repair` (thousands) | 145, 143, 139 | 115, 113, 107 |
| longest stall at a kill, at 80% load (ms) | 36, 27, 30 | 66, 35, 36 |
| the same before the kill (ms) | 30, 32, 39 | 50, 28, 40 |
| the same, including the server's return (ms) | 162, 95, 105 | 967, 179, 79 |
| re-mirroring about 670 MiB without load (s) | 2.13, 1.55, 1.83 | 1.69, 1.95, 2.10 |
| time for which the virtual CPUs waited for their host (s) | 0.2, 0.2, 0.3 | 1.3, 0.5, 0.3 |

A write is slower because it waits for [a second commit block](../docs/block-store-format.md), without which damage to the last
writes looks like a power loss. The ranges of the reads, the stalls and the re-mirroring overlap. The stall of 967 ms is unexplained.

## Beside Ceph

`bench/compare --seconds 4 --ceph-script SCRIPT` runs fio on 8 prewritten 1 GiB disks and 6 servers,
with new incompressible data; fio does not verify reads. `SCRIPT start DIR` must start a Ceph cluster
with `DIR/ceph.conf`, `DIR/osd.*.pid` and a pool `rbd` of size `$COPY_COUNT`. `--copies 2 3` runs a petal cluster for each count, and Ceph with three.
Here, Ceph 16 had two copies and no encryption.
These are the median and range of three alternating rounds on machine A:

| measure | petal 0.3.0 | Ceph |
|---|---|---|
| 4 KiB write p50, depth 1 (µs) | 823 (799-938) | 5,603 (5,341-5,669) |
| 4 KiB read p50, depth 1 (µs) | 362 (354-416) | 1,548 (1,483-1,565) |
| 60/40 IOPS, 8 jobs at depth 32 | 91,002 (85,694-96,084) | 26,975 (26,165-26,977) |
| write p99 in that run (ms) | 7.7 (7.0-11.6) | 34 (33-36) |
| CPU per operation (µs) | 59 (58-63) | 880 (878-901) |
| 1 MiB sequential write (MiB/s) | 559 (491-610) | 525 (518-525) |
| 1 MiB sequential read (MiB/s) | 1,170 (1,155-1,422) | 3,092 (2,071-3,184) |

A second run, beside other work, had the same ratios within 10%. The hardware's
[lower bound](roofline.md) is 235 µs for
a read and 396 for a write, with this run's socket and read times. Machine B is faster at depth 1: `bench/run` takes
210 to 232 µs for a read, and 448 to 511 for a write. Ceph gains more there: with version 0.2.0 and an erratic disk,
petal had 1/1.9 of Ceph's read latency, 1/4 of its write latency, 2.0 times its IOPS and 1/1.3 of its write p99.

| measure | what limits it |
|---|---|
| latency | ext4 writes the inode before about half of the flushes, and a flush passes through a worker thread. |
| CPU | About 70% of it is in the kernel: sockets, wake-ups and the virtio queue. The bare disk alone costs 26 µs per operation. A gateway with `threads = 1` needs about a fifth less in all, for fewer IOPS. |
| sequential transfers | The bare disk writes 1,393 MiB/s (1,367-1,409) of one copy, and reads 1,518 (1,386-1,634). Each byte crosses two sockets, and a write three. No thread is saturated, yet four gateway threads write 30% and read 12% faster. The cause is not isolated. |

The depth-1 figures include [polling](../docs/configuration.md#gateway), which then takes one core of the gateway.

## CPU, memory and full devices

These figures are from three runs on machine B of `bench/workloads --seconds 1 --suites one-disk ceiling`, and from
`bench/workloads --seconds 2 --suites light-load`. `petal bench` verifies every read; the rows on
full devices, sequential transfers, snapshots and trims use fio or libnbd. The floor is that of
[`kernel_floor`](../docs/bench.md#kernel_floor), a server that makes only the system calls.

| measure | result |
|---|---|
| **in memory**, client IOPS per storage core | 114,000 (99,000-133,000) with one thread per server; 64,000 with eight |
| **in memory**, 2 servers of 1, 2, 4, 8 threads | 215,000, 362,000, 674,000, 921,000 IOPS; the floor scales 3.2 to 5.8 times on this machine |
| a server at 2,500 IOPS on 12 devices | 0.51 core (0.45-0.51); the floor is 0.39 |
| the servers' CPU per operation at the peak on files (`bench/run`) | 29 µs (27-31); the floor is 14 to 17 |
| idle daemons | at most 0.8% of a core |
| gateway with 8 disks | 94 MiB after the 60/40 and sequential loads, on machine A |
| 0.4.0: 86% full after three random overwrites, 4 KiB (`--suites aging --seconds 3`, three runs) | 83,000 IOPS (78,000-93,000), against 112,000 (100,000-117,000) at 21% full |
| 0.4.0: the same with 80% of the requests on a fifth of the data | 89,000 (87,000-97,000), against 108,000 (107,000-111,000) |
| 0.4.0: the same with uniform 4 to 64 KiB requests | 33,000 (32,000-37,000), against 52,000 (50,000-54,000) |
| 0.4.0: sequential read at 86% full, a minute after two random overwrites (`--suites scan --seconds 5`, three runs) | 1,404 MiB/s (1,183-1,572), against 1,222 (985-1,678) fresh and 416 (394-524) at once; 1.45 moves a block |

A full device is slower because its free blocks are scattered, so few writes can merge.

The next figures are from [`block_store_bench`](../docs/bench.md#block_store_bench).
The write latencies come from virtual machines of 4 and 8
CPUs on busy hosts, where times vary by a factor of two. The other times come from machine B unless stated.

| measure | result |
|---|---|
| resident memory after first writes fill a store at random | 2.3 GiB per TiB |
| resident when random writes have filled 7/8, 1/2 and 1/8 of a disk | 2.5, 2.8 and 6.0 GiB per TiB written |
| device bytes per byte at depth 1, 8 and 32 | 2.02 to 2.06; 1.20; 1.05 to 1.08 |
| write p99.9 at depth 1 during / between checkpoints, three runs (µs) | 362-451 / 352-457 |
| the same at depth 32 | 477-699 / 484-646 |
| restart of a randomly written store by a new process, device reads included, nine points of the checkpoint cycle at 128 GiB, machine A | 3.7 to 4.8 s per TiB |
| the same beside builds and simulations | 4.5 to 7.1 s per TiB |
| resident after that restart | 2.6 to 2.7 GiB per TiB |
| CPU per read; per write at depth 1 and 32, 4 GiB, data discarded (µs) | 0.9; 4.0 and 1.4 |

## Other workloads

`bench/workloads` ran on machine B through NBD, with 8 disks at depth 32 unless stated. Each figure is the worse of
two runs of 1 to 1.5 s; the commands ran once.

| workload | IOPS | p99 (ms) |
|---|---|---|
| 4 KiB, 40% / 75% / 100% writes | 114,000 / 95,000 / 110,000 | 5.4 / 5.2 / 3.7 |
| first writes to a thin disk | 99,000 | 4.0 |
| 512-byte / misaligned 4 KiB writes | 56,000 / 38,000 | 7.0 / 10.3 |
| 16 KiB / 64 KiB (depth 8), 40% writes | 51,000 / 17,000 | 12.5 / 8.3 |
| a log on one stripe at depth 8, 4 KiB / 512 bytes | 11,800 / 10,200 | 0.9 / 1.1 |
| one disk at depth 16, as QEMU sends | 19,000 | 1.8 |
| boot storm, 20 / 200 disks at depth 4 | 28,000 / 36,000 | 8.7 / 55 |

| one 200 GiB disk | 50 MiB written | 500 MiB written |
|---|---|---|
| sequential read, before / after random writes (MiB/s) | 1,223 / 563 | 1,091 / 573 |
| write IOPS before / after a snapshot | 36,000 / 34,000 | 39,000 / 34,000 |
| `snapshot delete` (ms) | 30 | 29 |
| trim of the whole disk (ms) | 73 | 75 |

Random writes scatter a disk's blocks, until the device has time to
[defragment](../docs/block-store-format.md#defragmentation-and-discards) them. Meanwhile its request rate
limits a sequential read: the bare disk reads 390 to 484 MiB/s in random 4 KiB requests.

| command on 48 servers (ms) | 1,250 disks | 12,500 disks |
|---|---|---|
| `disk list` | 55 | 152 |
| `status` | 24 | 24 |
| `snapshot create` | 35 | 61 |
| `server list`, `snapshot delete` and the other `disk` commands | 22 to 61 | 23 to 35 |

## Stalls on real files

The workload is that of `bench/failover --rate N`: 12 servers with files on one ext4 disk, and 20 skewed disks over NBD in an open loop.
On an idle 32-core AMD EPYC virtual machine, 0.5.0 sustains 132,000 to 140,000 requests a second, and 0.6.0 122,000 to 133,000.
A *stall* is the time from a request being due to its answer. Each cell has the longest stall of each fault in three clusters, in ms. An outage lasts 2 s.

| case | 0.5.0 at 82,000 | 0.6.0 at 82,000 | 0.5.0 at 104,000 (80%) | 0.6.0 at 104,000 (80%) |
|---|---|---|---|---|
| 3 s without a fault | 17, 28, 30 | 23, 23, 34 | 26, 41, 53 | 53, 61, 203 |
| a kill | 32, 33, 34, 34, 37, 39 | 37, 41, 41 | 29, 31, 32, 36, 41, 49 | 46, 53, 57, 58, 68, 81 |
| that server's return | 28, 33, 33, 34, 35, 38 | 35, 40, 42 | 45, 54, 74, 94, 188, 238 | 69, 76, 96, 127, 190, 204 |
| a pause | 55, 56, 57, 59, 61, 67 | 59, 61, 63 | 55, 55, 59, 63, 64, 66 | 62, 71, 76, 79, 80, 85 |
| that server's return | 33, 34, 37, 39, 45, 83 | 33, 34, 39 | 31, 42, 42, 113, 199, 247 | 78, 96, 123, 167, 192, 267 |

**The goals at 80% load, 30 ms for a kill and 60 ms for a pause or a return, are missed, and 0.6.0 stalls longer than 0.5.0, also without a fault.**
It gives these thin disks 1,376 segments instead of 640. Its gateway also used 5.6 to 9.0 cores instead of 2.0, in a build that kept its socket workers
even where they did not raise the rate. [The journal](failover-trace.md) divides a stall into its parts, and has worse runs.

The rest of this section is from 0.4.0. A pause of the leader and a server stalls requests for 308 to 373 ms at 80% load.
A server that stops for 150 ms in every 200, at 10,000 requests a second, stalls requests once, for 44 to 46 ms, and
`status` names it. From 2 s on, the worst disk's p99 is 2.0 to 2.2 ms, against 1.9 to 2.0 before.

In nine runs of [`bench/run`](../docs/bench.md#benchrun), health was `ok` 2.5 to 3.9 s after a killed server's return. Earlier
releases sometimes took 17 or 42 s. Two faults that fit this are fixed, but the cause is not proven.

## Stalls on rate-limited devices

12 servers had one device in memory each, limited to 2,000 blocks a second, and each node its own network namespace. `petal bench` ran 12 disks over NBD at 80% of each
cluster's maximum: 11,200 to 13,000 requests a second with two copies, and about 10,000 with three. The four clusters ran at once, on 32 AMD EPYC cores with a load average of 40 to 60.
Each cell has the longest request of three runs, in ms. An outage lasts 2 s.

| fault | 0.5.0 | 0.6.0 | 0.6.0, three copies | three copies, before [parallel routes](parallel-routes.md) |
|---|---|---|---|---|
| none | 42, 47, 46 | 37, 42, 30 | 34, 135, 72 | 39, 44, 60 |
| a kill | 47, 41, 60 | 119, 68, 50 | 46, 77, 64 | 77, 66, 63 |
| that server's return | 97, 87, 159 | 62, 324, 54 | 113, 110, 100 | 93, 119, 123 |
| a pause | 64, 87, 74 | 153, 161, 82 | 80, 72, 71 | 59, 57, 63 |
| that server's return | 138, 114, 116 | 101, 110, 62 | 75, 77, 125 | 161, 168, 147 |
| a server is cut from the gateway | 643, 635, 620 | 157, 199, 161 | 185, 224, 173 | 1,155, 813, 736 |
| and from the other servers too | 1,258, 1,276, 1,354 | 554, 570, 495 | 431, 439, 423 | 1,198, 1,304, 1,155 |

The goals of 30 ms for a kill and 60 ms for a pause or a return are [missed](stall-at-a-return.md) on these devices. With two copies, kills and pauses took longer than with 0.5.0.
These builds of 0.6.0 had [a defect](failover-trace.md) that gave thin disks up to eight times the segments.

## Stragglers and false alarms

One run of `bench/fleet` with 0.4.0 used 12 storage and 3 metadata servers on separate 2-core virtual machines, with real
files and 4,000 requests a second. Without faults, the longest request of the median second took 19 ms.

| fault on one machine | result | longest stall, ms |
|---|---|---|
| none, for 240 s | no bypass | 65 |
| three pauses of 3 s | each bypassed within 70 ms | 52 to 77 |
| 5% packet loss for 30 s | bypassed four times, for 21 s in all | 222 |
| 30 ms of added delay | bypassed until the fault ended | 51 |
| a disk limited to 100 operations a second | the same | 305 |

One healthy server was bypassed between the pauses, for 0.6 s.

`bench/failover --scenario no-fault --rate 2000 --disk-mib 4 --seconds 3600` ran an early `-O1` build of 0.4.0 for an hour on
32 cores that compilers and tests overloaded, with load averages of 30 to 90. It had 37 bypasses and 2 verdicts that a
server or device was down, which cost 6.2 MB of repair. The longest stall was 2.0 s.

## Method with rate-limited devices

**The three experiments with two copies below were measured with 0.3.0 or earlier.** Failure detection, the bypass and repair have
changed since. On 16 servers, [re-mirroring](../docs/repair.md) now takes half as long, and nearly doubles the p99.

- Each server has one device in memory, **rate-limited** to `--device-iops` blocks a second.
- A closed loop first measures the cluster's maximum. The experiment then offers 80% of it: open
  loop, verified, 4 KiB, 60% reads, uniform or `--skew`.
- That keeps the devices 95% busy: data takes 77%, and commit blocks most of the rest, because commits
  are smaller than at the maximum. At 1,000 blocks a second, p99 is about 28 ms before any fault.
- A p99 is that of the worst disk, and a p99 ratio compares it with its value before the fault.
- Unless stated, ranges are over three runs (`--seed` 1 to 3) on 8-core AMD EPYC virtual machines.

Three controls exist for these experiments. `petal bench --ring-of DISK` puts its disks on another
disk's ring, and `--no-read-shifting` stops reads from following the load or being declined. A rate-limited device
becomes N times slower while the file `DEVICE.slowdown` holds the number N.

## A server dies

These are six runs of `bench/server-death --device-iops 1000 --servers N`, with seeds 1 to 6.

| measure | 16 servers | 16, skewed | 32 servers | 32, skewed |
|---|---|---|---|---|
| stall after a kill, ms | 42 to 61 | 52 to 62 | 41 to 59 | 56 to 93 |
| stall of reads that overlap no write | 41 at most | 55 | 26 | 37 |
| most loaded survivor, points above the mean | 1.3 at most | 1.4 | 1.8 | 1.9 |
| p99 ratio from 1 s after a kill or silence | 1.15 to 1.39, 1.54\* | 1.21 to 1.37 | 1.02 to 1.09 | 1.05 to 1.14 |
| the same for the slow device | 1.26 to 1.47 | 1.21\* to 1.35 | 0.65\* to 1.12 | 0.79\* to 1.14 |
| expulsion to two copies, s | 14 to 18 | 17 to 18 | 6.7 to 8.3 | 8.8 to 10.1 |
| sources and targets of the copies | 15, 15 | 15, 15 | 30, 16 | 29 to 30, 16 |
| idle device time that re-mirroring uses, % | 73\* to 194 | 160 to 197 | 91 to 117 | 84 to 103 |
| p99 ratio during re-mirroring | 1.31 to 1.42, 2.07\* | 1.30 to 1.46, 1.53 | 1.16 to 1.19 | 1.07\* to 1.26 |

\* From one machine, whose processors stalled for over 50 ms 15 times. In some of its runs, p99 was up
to eight times the usual value before any fault.

| all disks on one ring of 16 servers | with read shifting | without |
|---|---|---|
| most loaded survivor | 1.1 to 2.3 points above the mean | 97 to 98% of its maximum |
| p99 ratio | 1.28 to 1.40, **1.51**, **1.54** | 2.1 to 4.1; 0.4\* |
| stall after the kill, ms | 54 to 75, **114** | 70 to 138; 739\* |

On one ring, the two neighbours hold the only copy of a whole segment's worth of reads each, so they
cannot [decline](../docs/architecture.md) a burst. Most of the slowest requests are theirs.

On 16 servers the failure alone raises the load from 80% to 86% of the maximum. That and the repair
raise the p99.

Idle time is the 2 to 5% in which the devices of the sources and targets do nothing after the failure.
Re-mirroring takes 3 to 4.4% of their time. Commits grow to make room for it, so the figure can pass
100%. On 32 servers half of them are targets, and those shift reads to the others.

[Repair speed](../docs/repair.md) has the rates on real files and on separate machines.

## Servers join

These are runs of `bench/growth`. The first column is from version 0.2.0 on an idle 32-core machine.

| measure | 240 + 20 servers | 48 + 4 | 48 + 4, skewed |
|---|---|---|---|
| time to balance | 62 to 63 s | 58 to 62 s | 58 to 68 s |
| bytes moved, over the new servers' share | 0.97 to 0.98 | 0.95 | 0.95 |
| a server's largest difference from the mean | 5.2% | 5.2% | 5.2% |
| device reads per client read, without the copying | 1.01 | 1.01 | 1.01 |
| p99 ratio | 0.83 to 0.85 | 0.95 | 0.91 to 0.94 |

The reads above 1 are hedged reads. No read consults two maps.

## Pauses

In `bench/flapping --device-iops 700 --servers N`, each pause lasts 3 s, and a block takes 1.4 ms.

| random servers pause about 108 times in 600 s | 48 servers | 24 servers | 24, skewed |
|---|---|---|---|
| expelled or re-mirrored | nothing | nothing | nothing |
| repair over the missed bytes | 0.85 | 0.87 to 0.92 | 0.72 to 0.74 |

| scenario | result |
|---|---|
| one of 24 servers pauses about 47 times in 200 s | 558 to 581 segment epoch changes |
| the leader pauses about 54 times in 300 s | no server bypassed; stall 136 to 257 ms |

The last row is from version 0.2.0, and the others in this section from 0.3.0.

## On 32 machines

Each server has two cores and one file with 4 GiB of data. Their disks write 1.1 to 3.0 GB/s, but one
TCP connection between two of them carries only 33 to 215 MiB/s, and the network takes their processor
time. The peak is 145,000 IOPS on 130 disks. This is one run of 0.4.0 with [`bench/fleet`](../docs/scale.md).

| | idle | 80% load |
|---|---|---|
| a server is killed: from its expulsion to two copies | 5 s | 23 s |
| rate of the cluster, MiB/s | 866 | about 180 |
| rate of a target, MiB/s | 57 to 80, on 16 servers | 15 to 50 |
| rate of a source, MiB/s | 21 to 64, on 30 servers | not separated from the clients' reads |
| worst disk's p99, ms | 45 | 88; 58 without repair |
| three servers join: rate of each, MiB/s | 100 to 237 | 53 to 58 |
| worst disk's p99, ms | not measured | 78 |

The three servers were still receiving data when the server was killed under load.

At these rates a 5 TB server takes 1.5 hours when idle and 7.4 hours at 80% load. In the
[risk model](../docs/placement.md), in which every failure destroys a server, 240 servers with a scatter width of
23 and a wait of 2 minutes then lose data in 22% and 69% of years. These machines have one device and
about 1 Gbit/s each. Servers with twelve devices and a faster network have not been measured.
