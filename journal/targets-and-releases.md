# Measurements against targets and earlier releases

The pages under docs/ give the latest figure of each measurement. This entry keeps what those figures were judged
against when 0.4.0 was prepared: the project's targets, the earlier releases, and the commits that ran. Misses are bold.

## Performance on one machine (0.3.0 unless stated)

[Earlier measurements](earlier-measurements.md) has the methods.

### Beside Ceph

| measure | petal | Ceph | target | result |
|---|---|---|---|---|
| 4 KiB write p50, depth 1 (µs) | 823 (799-938) | 5,603 (5,341-5,669) | 1/12 of Ceph; 1.3 times the roofline | **missed**: 1/6.8; 2.1 times |
| 4 KiB read p50, depth 1 (µs) | 362 (354-416) | 1,548 (1,483-1,565) | 1/8 of Ceph; 1.3 times the roofline | **missed**: 1/4.3; 1.5 times |
| 60/40 IOPS, 8 jobs at depth 32 | 91,002 (85,694-96,084) | 26,975 (26,165-26,977) | 2.5 times | met: 3.4 times |
| write p99 in that run (ms) | 7.7 (7.0-11.6) | 34 (33-36) | 1/4 | met: 1/4.5 |
| CPU per operation (µs) | 59 (58-63) | 880 (878-901) | 1/20 | **missed**: 1/15 |
| 1 MiB sequential write (MiB/s) | 559 (491-610) | 525 (518-525) | 90% of half the disk's 1,393 (1,367-1,409) | **missed**: 80% |
| 1 MiB sequential read (MiB/s) | 1,170 (1,155-1,422) | 3,092 (2,071-3,184) | 90% of the disk's 1,518 (1,386-1,634) | **missed**: 77% |

| miss | cause |
|---|---|
| latency | The target for reads lies below the roofline, and that for writes within 20% of it. Above it, ext4 writes the inode before about half of the flushes, and a flush passes through a worker thread. Three prototypes gained 3 to 11%. |
| CPU | About 70% of it is in the kernel: sockets, wake-ups and the virtio queue. The bare disk alone costs 26 µs per operation. A gateway with `threads = 1` needs about a fifth less in all, for fewer IOPS. |
| sequential | Each byte crosses two sockets, and a write three. No thread is saturated, yet four gateway threads write 30% and read 12% faster. The cause is not isolated. |

### Against the first working commit

`bench/run --seconds 2 --disk-mib 64` on machine B, three alternating runs. `a5de0f0` has no TLS, no fair
queueing and one gateway thread.

| measure | `a5de0f0` | 0.3.0 |
|---|---|---|
| 60/40 IOPS | 110,000 to 137,000 | 112,000 to 126,000 |
| CPU per operation (µs) | 28 to 32 | 42 to 48 |
| longest stall at a kill (ms) | 27 to 33 | 23 to 37 |
| from a server's return to health `ok` (s) | 1.9 to 2.6 | 1.9, 2.0 and 17 |

The 17 s have no known cause; ten further runs took 1.1 to 2.0 s.
The disk limits both to the same throughput. TLS and the second gateway thread's smaller batches cost the
additional CPU.

### Against version 0.2.0

Machine B, median and range of three alternating runs of `bench/workloads --seconds 1 --suites one-disk ceiling`
and `bench/compare --disk-mib 128 --seconds 2.5 --rounds 1`.

| measure | 0.2.0 | 0.3.0 |
|---|---|---|
| **in memory**, one disk through the client library (thousand IOPS) | 132 (130-141) | 186 (182-206) |
| **in memory**, one disk through NBD, 4 connections (thousand IOPS) | 96 (87-100) | 106 (92-108) |
| the same with one connection, 1 MiB writes (MiB/s) | 406 (384-416) | 508 (450-513) |
| the same, reads | 792 (786-910) | 1,097 (1,097-1,317) |
| 8 disks, 60/40 (thousand IOPS) | 103 (94-106) | 102 (86-105) |
| CPU per operation in that run (µs) | 52 (51-56) | 53 (52-58) |
| 8 disks, 1 MiB writes (MiB/s); the bare disk wrote 1,703 to 2,284 | 795 (791-795) | 782 (719-877) |
| the same, reads; the bare disk read 2,165 to 3,049 | 1,537 (1,452-1,614) | 1,587 (1,560-1,912) |

On 12 CPUs of machine A, one disk went from 137 (127-161) to 214 (212-249) thousand IOPS through the library,
and through NBD from 528 to 723 MiB/s of writes and from 854 to 1,382 of reads. Those gains use
[socket workers](../docs/configuration.md#gateway): the library's process takes 8.7 µs of CPU per operation, against 7.5.

### CPU, memory and full devices

| measure | result | target |
|---|---|---|
| **in memory**, client IOPS per storage core | 114,000 (99,000-133,000) with one thread per server; 64,000 with eight | 150,000: **missed**. Of 8.8 µs, 47% is sockets and tmpfs, and 12% TLS and checksums; the floor is 2.5 µs |
| **in memory**, one disk through the client library | 186,000 (182,000-206,000) | 300,000: **missed**. One thread orders, encrypts and verifies; a fifth of it is the load generator |
| **in memory**, 2 servers of 1, 2, 4, 8 threads | 215,000, 362,000, 674,000, 921,000 | near-linear: **missed**, 4.3 times at 8. The machine is the limit: the floor grows 3.2 to 5.8 times |
| a server at 2,500 IOPS on 12 devices | 0.51 core (0.45-0.51) | 0.25: **missed**; the floor is 0.39 |
| the servers' CPU per operation at the peak on files (`bench/run`) | 29 µs (27-31) | the floor is 14 to 17 |
| idle daemons | at most 0.8% of a core | 1%: met |
| gateway with 8 disks | 94 MiB after the 60/40 and sequential loads, on machine A | 100 MiB: met |
| 0.4.0: 86% full after three random overwrites, 4 KiB (`--suites aging --seconds 3`, three runs) | 83,000 IOPS (78,000-93,000), against 112,000 (100,000-117,000) at 21% full | within 15%: **missed**, 25%; free blocks are scattered, so [few writes can merge](defragmentation.md) |
| 0.4.0: the same with 80% of the requests on a fifth of the data | 89,000 (87,000-97,000), against 108,000 (107,000-111,000) | **missed**, 18% |
| 0.4.0: the same with uniform 4 to 64 KiB requests | 33,000 (32,000-37,000), against 52,000 (50,000-54,000) | **missed**, 36% |
| 0.4.0: sequential read at 86% full, a minute after two random overwrites (`--suites scan --seconds 5`, three runs) | 1,404 MiB/s (1,183-1,572), against 1,222 (985-1,678) fresh and 416 (394-524) at once; 1.45 moves a block | 80% of fresh: met, 94% in the worst run |

| measure | result | target |
|---|---|---|
| resident memory after first writes fill a store at random | 2.3 GiB per TiB | 2.5: met |
| resident when random writes have filled 7/8, 1/2 and 1/8 of a disk | 2.5, 2.8 and 6.0 GiB per TiB written | **missed**; a page of 512 blocks costs about 300 bytes, and grows in steps of 512 bytes |
| device bytes per byte at depth 1, 8 and 32 | 2.02 to 2.06; 1.20; 1.05 to 1.08 | 2.2 and 1.3: met |
| write p99.9 at depth 1 during / between checkpoints, three runs (µs) | 362-451 / 352-457 | invisible: met |
| the same at depth 32 | 477-699 / 484-646 | met |
| restart of a randomly written store by a new process, device reads included, nine points of the checkpoint cycle at 128 GiB, machine A | 3.7 to 4.8 s per TiB | 5: met |
| the same beside builds and simulations | 4.5 to 7.1 s per TiB | **missed** at eight points; one thread parses the log |
| resident after that restart | 2.6 to 2.7 GiB per TiB | **missed**; this includes the store's buffers and what the allocator keeps from the replay |
| CPU per read; per write at depth 1 and 32, 4 GiB, data discarded (µs) | 0.9; 4.0 and 1.4 | |

## vhost-user-blk (0.4.0)

[vhost-user-blk](vhost-user.md#measurements-of-040) has the methods.

| | 0.3.0, NBD | 0.4.0, NBD | vhost-user | over 0.3.0 |
|---|---|---|---|---|
| read p50 at depth 1 (µs) | 213 (198-252) | 235 (216-265) | 198 (170-305) | 0.93; the target of 0.5 is **missed** |
| write p50 at depth 1 (µs) | 500 (491-534) | 537 (468-538) | 555 (432-583) | 1.11; the target of 0.65 is **missed** |
| 60/40 IOPS, 8 disks at depth 32 (thousands) | 123 (109-125) | 121 (113-131) | 115 (109-130) | 0.93 |
| CPU per request in that run, gateway and servers (µs) | 45 (45-49) | 46 (45-49) | 49 (42-51) | 1.09 |
| CPU per guest request in QEMU (µs) | 75 (67-83) | 90 (76-92) | 28 (25-34) | 0.37 |
| the same in the gateway (µs) | 79 (73-85) | 92 (79-94) | 79 (70-89) | 1.0 |
| the same in both (µs) | 154 (140-169) | 183 (155-184) | 107 (95-124) | 0.69; the target of 0.45 is **missed** |

## Failures under load

[Earlier measurements](earlier-measurements.md) has the methods.

### Stalls on real files (0.4.0)

| longest stall, ms | 0.3.0 | `8648ccb` | target |
|---|---|---|---|
| without a fault, before the kills | 15, 19, 185 | 17, 32, 43 | |
| a kill | 56, 41, 115 | **38, 37, 182** | 30 |
| the same, including the server's return | 71, 41, 185 | 94, 157, 250 | |
| a pause of 3 s | 351, 278, 269 | **60.4, 61, 88** | 60 |
| the same, including the server's return | 351, 278, 269 | 60, 126, 277 | |
| a pause of the leader and a server | 1,150, 831, 901 | 308, 373, 351 | 400 |

The versions ran alternately. With a server that stops for 150 ms in every 200, the worst disk's p99 was 134 to 147 ms in
0.3.0, and 2.0 to 2.2 ms at `8648ccb`. The run on separate machines used `8be323f`, and the hour without faults `32aa046`.

### A server dies (0.3.0)

| measure | 16 servers | 16, skewed | 32 servers | 32, skewed | target |
|---|---|---|---|---|---|
| stall after a kill, ms | 42 to 61 | 52 to 62 | 41 to 59 | 56 to 93 | 100 |
| stall of reads that overlap no write | 41 at most | 55 | 26 | 37 | |
| most loaded survivor, points above the mean | 1.3 at most | 1.4 | 1.8 | 1.9 | 5 |
| p99 ratio from 1 s after a kill or silence | 1.15 to 1.39, **1.54**\* | 1.21 to 1.37 | 1.02 to 1.09 | 1.05 to 1.14 | 1.5 |
| the same for the slow device | 1.26 to 1.47 | 1.21\* to 1.35 | 0.65\* to 1.12 | 0.79\* to 1.14 | 1.5 |
| expulsion to two copies, s | 14 to 18 | 17 to 18 | 6.7 to 8.3 | 8.8 to 10.1 | |
| sources and targets of the copies | 15, 15 | 15, 15 | 30, 16 | 29 to 30, 16 | |
| idle device time that re-mirroring uses, % | 73\* to 194 | 160 to 197 | 91 to 117 | 84 to 103 | 70 |
| p99 ratio during re-mirroring | 1.31 to 1.42, **2.07**\* | 1.30 to 1.46, **1.53** | 1.16 to 1.19 | 1.07\* to 1.26 | 1.5 |

Seeds 1 to 3 ran at `c1705ab`, and 4 to 6 at `0409c14`.

### Servers join (0.2.0 in the first column, else 0.3.0)

| measure | 240 + 20 servers | 48 + 4 | 48 + 4, skewed | target |
|---|---|---|---|---|
| time to balance | 62 to 63 s | 58 to 62 s | 58 to 68 s | |
| bytes moved, over the new servers' share | 0.97 to 0.98 | 0.95 | 0.95 | 1.1 |
| a server's largest difference from the mean | 5.2% | 5.2% | 5.2% | 10% |
| device reads per client read, without the copying | 1.01 | 1.01 | 1.01 | 1 |
| p99 ratio | 0.83 to 0.85 | 0.95 | 0.91 to 0.94 | 1.25 |

### Pauses (0.2.0 in the last row, else 0.3.0)

| random servers pause about 108 times in 600 s | 48 servers | 24 servers | 24, skewed | target |
|---|---|---|---|---|
| expelled or re-mirrored | nothing | nothing | nothing | nothing |
| repair over the missed bytes | 0.85 | 0.87 to 0.92 | 0.72 to 0.74 | 2 |

| scenario | result | target |
|---|---|---|
| one of 24 servers pauses about 47 times in 200 s | 558 to 581 segment epoch changes | bounded |
| the leader pauses about 54 times in 300 s | no server bypassed; stall 136 to 257 ms | none bypassed |

## Repair speed (0.4.0 at `b054591`)

[The page](../docs/repair.md) has the methods.

### Real files, alternating between the versions

| case | 0.3.0 | 0.4.0 | target |
|---|---|---|---|
| re-mirroring, idle, MiB/s | 234 to 421 | 300 to 555 | 80% of the disk's limit, which was not measured |
| at 10% load, MiB/s | 38 to 61 | 106 to 306 | 70% of the idle rate. **Missed:** 31 to 61% |
| at 80% load, MiB/s | 21 to 28 | 98 to 113 | 15% of the idle rate. Met: 22 to 35% |
| growth at 80% load, MiB/s | 11 to 16 | 37 to 61 | the same. Met: 15 to 25% of 240 MiB/s |
| from a server's return during moves to two copies, s | 2.0 to 4.0 | 1.7 to 1.9 | 6. Met |
| worst disk's p99 in the cases at 80% load, s | 0.05 to 10.5 | 0.4 to 7.3 | 1.5 times the value before. **Missed** |

### Rate-limited devices

| | 0.3.0 | 0.4.0 |
|---|---|---|
| from the expulsion to two copies, s | 16.2 to 19.3 | 16.9 to 20.4 |
| p99 ratio during re-mirroring | 1.36 to 1.57 | 1.37 to 1.61 |

In each pair of runs, 0.4.0 took 3 to 12% longer.

## Scale

[The page](../docs/scale.md) has the methods.

### 240 servers (0.2.0)

| target | result |
|---|---|
| 600,000 operations a second throughout | Met, within 0.2% in every phase and 1% in every second. |
| no I/O error and no wrong read | Met, including the final read-back. |
| no stall over 1 s | **Missed.** 24,981 of 66 million requests took longer, on 140 disks, from second 68 on. |
| steady write p99 under 10 ms | **Missed:** 103 ms. The control alone had 46 ms. |
| worst disk's p99 within twice its steady value | Met through the loss, re-mirroring and growth. **Missed** in the last two phases: 4.1 and 6.3 times. |

| target | result |
|---|---|
| throughput per server within 10% | Met at 2,500 a server. **Missed** for the maximum, which is at least 25% lower at 240 servers; the smaller clusters were offered no more than 7,500. |
| flat p99 | **Missed**, by the control too. |

### 1,000 servers (0.3.0)

| fault | run A: longest request | its median load machine's | run B: longest request | target |
|---|---|---|---|---|
| none, for about 10 s | 760 ms | 122 ms | 440 ms | |
| a server is killed, three times | 805, 158, 544 ms | 190, 67, 71 ms | 342, 705, 404 ms | **missed:** 1.5 times the 26, 92, 38 ms of 24 servers |
| a server pauses, three times | 802, 773, 640 ms | 102, 80, 69 ms | 1,355, 3,122, 814 ms | met in A, **missed** in B: 1.5 times the 543, 805, 724 ms of 24 servers |
| the leader is killed; it pauses | not run | | 442 ms; 416 ms | met: no storm |
| a rack of 40 is killed | 4.9 s | 4.4 s | 1.9 s | no storm, but a **stall of seconds** |
| the rack returns | 4.0 s | 2.2 s | 6.3 s | no storm, but a **stall of seconds** |
| cold start: all metadata and storage servers are killed, and restart 5 s later | 52 s | 46 s | 91 s | met in A, **missed** in B: 60 s |

Run A used `c85aee8`, and run B `a6c692a`.

| resource | result | run | target |
|---|---|---|---|
| leader CPU in steady state | 0.24 core | A | met: under 1 |
| global state | 11.4 MB | B | met: under 20 MB |
| leader; follower | 227 MiB; 188 MiB and 0.03 core. 2,674 sockets each. | A | met: one socket per node |
| storage server | 31 MiB, 366 sockets | A | met: at most one socket per gateway |
| gateway | about 3 MiB and 230 sockets | A | met: at most one socket per server |
| creating and attaching 12,500 disks | about 55 s; about 40 s | A; B | |
| `status`, `events`, `disk show`; `server list`; `disk list` | 57 to 76 ms; 244 ms; 471 ms | B | |
| the same while disks are being created | 331 to 377 ms; 439 ms; 748 ms | A | |

### The leader on one machine (0.4.0 at `8539845`)

| servers | fault | served, s | with 0.3.0 | target |
|---|---|---|---|---|
| 1,000 | a server is killed | 0.31, 0.32, 0.14 | 0.10, 0.18, 0.07 | |
| 1,000 | a rack is killed | 2.6, 3.1, 1.2 | 3.7, 2.1, 2.5 | **missed:** 0.5 |
| 1,000 | the leader pauses and a server is killed | 1.5, 1.8, 1.1 | 1.6, 1.6, 1.3 | |
| 1,000 | the leader and a server are killed | 4.4, 1.4, 1.1 | 2.4, 1.2, 1.0 | |
| 1,000 | cold start | 41, 45, 29 | 52, 42, 37 | **missed:** 15 |
| 240 | a server is killed | 0.14, 0.10, 0.12 | 0.09, 0.09, 0.15 | |
| 240 | a rack is killed | 1.7, 1.5, 1.0 | 1.7, 1.7, 1.3 | **missed:** 0.5 |
| 240 | cold start | 8.4, 8.2, 7.9 | 7.8, 8.7, 6.2 | |

At 1,000 servers the leader uses 0.28 to 0.42 core in steady state, against 0.23 to 0.30 with 0.3.0.

### 3,000 disks on 4 servers (0.4.0 at `8539845`)

| longest request, ms | 0.4.0 | 0.3.0 | target |
|---|---|---|---|
| without a fault | 26, 32, 21 | 87, 84, 92 | |
| at the kill | 119, 99, 120 | 2,151, 2,263, 2,225 | met: 200 |
| at the return | 117, 61, 31 | 183, 434, 700 | |

## Snapshots (0.1.0)

Six runs of `bench/snapshots --disk-mib 128 --seconds 1` on an otherwise idle 32-core AMD EPYC
virtual machine, with 4 storage servers on prewritten files of one ext4 disk. The load is random
4 KiB requests to 128 MiB through NBD, and every read is verified. Command times include the start
of the `petal` process.
The IOPS comparison alternates three times per run, at depth 32 for 1 s. One percent of the blocks
is rewritten between snapshots, and the disk without snapshots gets the same writes. Single samples
are noisy: without snapshots, reads ranged from 38,000 to 63,000 IOPS. Deletion has not been timed
on large amounts of data.

| measure | medians of the runs | worst sample | target |
|---|---|---|---|
| `snapshot create`, 128 MiB disk | 16 to 19 ms | 22 ms | 100 ms |
| `snapshot create`, 256 TiB thin disk | 17 to 21 ms | 24 ms | 100 ms |
| longest write during `snapshot create`, at 2,000 writes/s | 1.6 to 2.9 ms | 5.5 ms | 10 ms |
| longest write in an equal period without it | 1.3 to 1.6 ms | 2.6 ms | |
| read IOPS with 100 snapshots, against none (about 49,000) | 94 to 111% | 72% | 90% |
| write IOPS with 100 snapshots, against none (about 26,000) | 92 to 110% | 83% | 90% |
| write IOPS in the 0.2 s after a snapshot, against before | 95 to 103% | | |
| `snapshot delete` that frees 128 MiB | 12 to 17 ms | 18 ms | |
| longest write during that deletion | 2.5 to 2.9 ms | 5.0 ms | |
| until `status` reports the free space | 0.3 to 0.5 s | 0.55 s | |

## Rolling restarts (before 0.3.0)

The target was a stall of 50 ms. It was **missed** on nearly saturated devices, with
167 to 228 ms at a server's return.

`bench/rolling-restart` stops every storage and metadata server in turn for a second, under an
open-loop load. It prints the longest stall before each stop (`control`), during it, and during the
return. These are the longest of all nine servers in ms, in three runs. Every bypass then stopped writes.

| devices | `--rate` | control | stop | return |
|---|---|---|---|---|
| real files | 20,000 | 4, 6, 5 | 8, 12, 13 | 16, 15, 18 |
| rate-limited, on 8 cores | 7,000 | 14, 13, 13 | 18, 22, 19 | 37, 34, 30 |
| rate-limited, on 8 cores | 10,000 | 26, 29, 32 | 32, 43, 58 | 228, 171, 167 |

A return stalls requests for much longer when the devices are nearly saturated: the last rate is 86% of what five
servers can carry. The returning server's catch-up does not wait for an idle device, so requests
queue behind it. Restart servers outside peak load.
