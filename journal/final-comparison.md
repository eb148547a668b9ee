# 0.6.0 beside 0.5.0, the baseline and Ceph

All runs alternate on the idle machine of the [performance page](../docs/performance.md), with unity builds.

| figures | commit of 0.6.0 |
|---|---|
| `bench/io-path` | `4b368175` |
| the boot storm and `bench/clones` | `79abc537`, with tracing |
| the baseline, `bench/backups` and the first runs beside Ceph | `9d304019` with the [wider fair window](failover-trace.md#the-fair-queue-held-back-hot-disks) of `b4870f7c` |
| stalls, rate-limited devices, `bench/compare`, `bench/noisy-neighbor`, and the repeated rows below | `0ab5bf6c` with the change of `b4870f7c` |

## Stalls

`bench/stalls` at 80% of each release's own maximum, and with `--rate 104000`. Longest stall in ms, with the worst disk's p99 in parentheses.

| release and rate, thousands | no fault | kill | its return | pause | its return |
|---|---|---|---|---|---|
| 0.5.0 at 100, 102, 128 | 22, 30, 290 (11-255) | 47, 54, 79 (18-31) | 113, 130, 426 (56-385) | 65, 140, 277 (15-230) | 90, 304, 437 (52-411) |
| 0.6.0 at 102, 102, 123 | 23, 34, 32 (12-17) | 43, 49, 59 (14-18) | 38, 41, 44 (14-20) | 65, 63, 62 (12-22) | 49, 41, 83 (16-30) |
| 0.5.0 at 104 | 34, 42, 31 (13-18) | 49, 56, 39 (11-21) | 129, 107, 66 (34-69) | 83, 60, 52 (10-25) | 220, 193, 38 (13-159) |
| 0.6.0 at 104 | 53, 36, 27 (14-24) | 47, 46, 48 (11-15) | 39, 47, 50 (15-17) | 64, 67, 66 (12-14) | 30, 82, 58 (16-25) |
| earlier series: 0.5.0 at 104, 106, 101 | 37, 38, 53 | 73, 46, 35 | 276, 85, 165 | 113, 55, 60 | 125, 138, 148 |
| `4b368175` at 97, 109, 110 | 40, 40, 63 | 48, 40, 259 | 47, 60, 288 | 62, 69, 141 | 75, 130, 245 |
| 0.5.0 at 100 | 62, 21, 55 | 38, 30, 37 | 63, 74, 50 | 62, 71, 63 | 53, 56, 79 |
| `4b368175` at 100 | 56, 25, 34 | 46, 63, 59 | 157, 39, 109 | 60, 71, 68 | 73, 84, 32 |

Returns are now shorter than in 0.5.0. Kills and pauses are not: the best runs of 0.5.0 are up to 12 ms shorter.

## The I/O path

`bench/io-path --data-mib 128 --seconds 1.5`. The manual has the rates of 0.6.0; these are the medians and ranges of 0.5.0, through NBD.

| workload | 0.5.0 | target | ratio or rate of 0.6.0 | verdict |
|---|---|---|---|---|
| writes at depth 1 | 1,399 (906-1,419) | 2 | 1.23; repeated, 1.36 | missed |
| reads at depth 1 | 3,653 (3,444-3,955) | 1.3 | 1.03; repeated, 1.05 | missed |
| 60/40 at depth 16 | 16,100 (15,300-16,300) | 1.7 | 1.19; repeated, 1.22 | missed |
| four connections at depth 64 | 78,700 (63,900-82,500) | 2 | 0.94 | missed |
| 512-byte writes | 1,003 (715-1,073) | 2 | 1.52 | missed |
| misaligned writes | 918 (789-923) | 2 | 1.50 | missed |
| 1 MiB writes | 469 (455-483) | 1.5 | 1.78 | met |
| in memory, reads, writes and 60/40 | 156,000; 112,000; 106,000 | 256,000 | 377,000; 216,000; 264,000 | missed for writes |
| in memory, MiB/s of reads and writes | 1,377; 569 | 2,048 | 1,959 (2,665 on four connections); 1,052 | missed, except for reads on four connections |
| 8 disks, IOPS in `bench/compare` | 101,900 (99,700-107,900) | 1.5 | 0.98 | missed |
| its CPU time per request, µs | 54 (54-55) | 0.67 | 1.43; 1.19 beside Ceph; 0.97 in `bench/io-path` | a regression |
| its 1 MiB reads, MiB/s | 1,903 (1,680-2,025) | 85% of the bare disk | 79% and 67% in the runs beside Ceph | missed |
| vhost-user against NBD | | no slower | 0.66 for 1 MiB reads; in memory, 0.53 for reads and 0.86 for writes | missed on these rows |

The lower ratio for writes at depth 1 than in [the earlier run](io-path-results.md) probably comes from the shuffled order, which removed the outliers of 0.5.0.
Since that run, one disk's 1 MiB reads through NBD rose from 1.07 to 1.50 times those of 0.5.0, which fits passing long replies without a copy.

Variants, as medians of three runs, with the gateway's CPU µs per request:

| variant | four connections: IOPS, write p99 in ms | 8 disks | vhost-user 1 MiB reads | vhost-user reads in memory |
|---|---|---|---|---|
| unchanged | 82,700, 13.0 (40) | 106,000 (21) | 1,102 (1,540) | 206,000 (10) |
| workers start at 64 KiB per iteration | 76,800, 12.6 (23) | 98,000 (20) | 1,071 (860) | 211,000 (10) |
| at 32 KiB | 85,700, 12.8 (41) | 105,000 (18) | 1,087 (900) | 191,000 (11) |
| no workers | 77,900, 11.9 (13) | 101,000 (19) | 1,125 (800) | 165,000 (6) |
| no disk counts as heavy, in a later series | 81,600, 12.8 (40) against 81,500, 13.6 (39) | | | |

So neither the workers nor the fair queue cause the write p99 on four connections, which remains unexplained. **The workers still pass their trial where they gain little:** there they triple the
gateway's CPU time for 6% more IOPS. That probably also explains the CPU time with fio on 8 disks, which was not measured without them.

## The baseline

The `bench/run --seconds 3 --disk-mib 128` of `a5de0f0` ran both builds. The baseline has no TLS and one gateway thread, and precedes the fixes of data losses.

| measure | `a5de0f0` | 0.6.0 |
|---|---|---|
| write p50 at depth 1 (µs) | 556, 591, 494 | 545, 462, 575 |
| read p50 at depth 1 (µs) | 276, 261, 218 | 249, 247, 254 |
| peak 60/40 IOPS (thousands) | 114, 114, 127 | 105, 126, 109 |
| write p99 at the peak (ms) | 5.5, 5.5, 4.9 | 7.5, 11.2, 10.0 |
| CPU per request (µs) | 32, 32, 31 | 53, 45, 52 |
| worst disk's p99 at 80% load (ms) | 4.9, 4.4, 7.3 | 7.3, 7.8, 9.4 |

0.6.0 has the baseline's latency and IOPS, for 1.6 times its CPU time and 1.8 times its write p99. The stalls of these runs were not recorded.

## The first runs beside Ceph

These had `--seconds 3`, no settling time, and each system's large writes directly before the next system's small requests.

| measure | petal, two copies | Ceph, two copies | bare disk, one copy |
|---|---|---|---|
| write p50 at depth 1 (µs) | 561 (528-618) | 14,090 (14,090-14,615) | 1,581 (157-2,507) |
| read p50 at depth 1 (µs) | 261 (247-281) | 537 (453-537) | 249 (56-255) |
| 60/40 IOPS at depth 32 on each disk | 99,400 (95,000-99,900) | 14,000 (7,600-15,600) | 57,600 (21,900-86,900) |
| write p99 in that run (ms) | 9.4 (8.8-9.8) | 93 (61-333) | 83 (15-106) |
| CPU per request in that run (µs) | 62 (59-67) | 889 (844-909) | 21 (21-24) |
| 1 MiB sequential writes (MiB/s) | 966 (806-1,295) | 205 (193-254) | 2,763 (984-3,146) |
| 1 MiB reads of the data just written (MiB/s) | 2,125 (2,081-2,187) | 2,244 (2,148-2,271) | 3,154 (3,104-3,621) |
| 1 MiB random reads of the whole disks (MiB/s) | 1,867 (1,859-1,892) | 2,032 (1,582-2,103) | 3,293 (3,153-3,444) |

| measure | petal, three copies | Ceph, three copies |
|---|---|---|
| write p50 at depth 1 (µs) | 8,847 (8,159-10,289) | 18,481 (15,401-20,054) |
| read p50 at depth 1 (µs) | 253 (234-257) | 2,146 (2,040-2,310) |
| 60/40 IOPS at depth 32 on each disk | 26,100 (24,500-30,100) | 11,400 (6,100-11,400) |
| write p99 in that run (ms) | 34 (31-40) | 96 (85-392) |
| CPU per request in that run (µs) | 84 (78-86) | 1,075 (1,012-1,114) |
| 1 MiB sequential writes (MiB/s) | 177 (71-202) | 160 (143-342) |
| 1 MiB random reads of the whole disks (MiB/s) | 1,783 (1,774-1,786) | 2,442 (1,889-2,487) |

I guessed that the large writes made the host throttle the disk, and moved them to the end. The disk was as erratic in [the second runs](../docs/performance.md#beside-ceph), so that was not the only cause.
It was steady in the runs without Ceph, which also have less data.
