# One disk beyond one thread

The first design passed single socket calls to workers. [Whole streams](#whole-streams-on-workers) replaced it in 0.6.0.

## Problem

One disk in memory stopped at 150,000 IOPS, with its thread at 99% and the servers at 30 to 40%. A gateway
thread carried 500 MiB/s of writes or 950 of reads. The profile of the 4 KiB load had no peak:

| kernel (sockets, wake-ups) | load generator | AES-GCM | copies | range lock | clock | the rest |
|---|---|---|---|---|---|---|
| 33% | 16% | 12% | 8% | 7.5% | 6% | 17% |

With 1 MiB requests through NBD the kernel had 70 to 74%.

Machine A was shared (load average 15 to 60), and the same binary gave 138,000 to 168,000 IOPS in one
series. Machine B ran nothing else, but its host did. Unmarked figures are from A. They are medians of three to five alternating
runs of under a second, or all three runs. Devices are in memory and the gateway has one thread, unless
stated. "Library" is `petal bench --disks=1 --depth=512`; sequential loads are fio at 1 MiB.

## The cause: cache misses

| µs per MiB, machine A | in the core's cache | 8 MiB working set | 64 MiB | last used by another core |
|---|---|---|---|---|
| `memcpy` | 11-14 | 40-55 | 93-121 | 46-131 |
| AES-GCM | 51-74 | 112-132 | 174-213 | about 300 (from a profile) |

Wrong guess: that the number of copies matters. A copy within the cache is almost free; what costs is each
pass over memory that is not in it. Moving work to another thread creates such passes.

## Changes on one thread

| change | its own gain | decision |
|---|---|---|
| Range lock with buckets. At depth 512, a fifth of the requests scanned all others. | 7.5% of the thread became 2.1% | kept |
| One clock reading per event, except for lease checks and timers | 5.5-7.4% became 2.3% | kept |
| Send 128 KiB of output at once, while it is in the cache | A: library 132,000 to 151,000, 8 writers 325 to 551 MiB/s, 8 readers 359 to 521. B: library 152, 161, 171 to 187, 173, 172 thousand; one reader unchanged; one writer **worse**, 414 to 370 | kept; with workers that writer does not use it |
| A larger send buffer for NBD's unix socket | B, one reader: 783, 950, 763 to 936, 1,135, 934 MiB/s, with 2 MiB | kept, with 1 MiB: one reply fits, and a stalled client holds less |
| Encrypt straight into the output queue (`4c65e92`) | 17 µs per MiB less on one thread. With workers, AES-GCM and copies took 34-38% of the loop, against 29-31% with copies on both sides of the cipher | removed |
| Receive each stream just before it is parsed | none | dropped |
| Huge pages for buffers, or for the heap | up to 20% of AES-GCM in a small program; none in the product | dropped |
| CUBIC instead of BBR | none | dropped |
| Zero-copy sends | Not built: loopback copies anyway, so it could not be measured. | |

## More threads

| option | outcome |
|---|---|
| Divide a disk's segments among threads | Not built: snapshot cuts and ownership would span threads. |
| Keep the server links on other threads | Not built: two more wake-ups per request at light load. |
| `IOSQE_ASYNC` for sends and receives of 32 KiB | One run: library 170,000 against 144,000 to 156,000, but one writer 285 MiB/s against 583 to 622. |
| **Single `sendmsg` and `recv` calls as jobs for worker threads** | Chosen. |
| TLS in those jobs too | Not built. The cipher is 17% of the loop, and keys, alerts and key updates would span threads. |

A stream already had at most one send and one receive in flight, so a job takes the place of an io_uring
request, and nothing else is shared. Each rule for using a worker came from a loss:

| rule | without it |
|---|---|
| The loop and its jobs use over 70% of a core, and it is not polling. | By design: light load must not pay for a hop. |
| The transfer has 32 KiB. | With 4 KiB, the gateway's CPU time for 8 disks on files was 29-30 µs per operation, against 11-12 (B). With 64 and 128 KiB, the library reached 193,000 and 176,000, against 226,000 (B). |
| Such transfers exceed 400 MiB/s. | Two threads and 8 disks on files: 18.4, 21.1, 20.1 µs against 17.8, 16.5, 19.1 without workers (B). |
| A receive also needs the loop's own thread at 85%. | An NBD client's socket holds 208 KiB, so a writer waited for five hops per MiB: 703 against 862 MiB/s. The rule costs 8 writers 7%. |
| One idle worker polls for 100 µs. | Library 147,000 against 170,000; one reader 869 against 1,339 MiB/s. The time is in every CPU figure. |
| A long NBD reply's buffer is queued, not copied. | 8 readers 1,194 against 1,704 MiB/s. On B, workers had made reads 8% slower. |
| A record is prefetched before it is decrypted. | Decryption was 12-16% of the loop, against 10-11%. |

Waiting for a full or empty socket with a poll, so that the next transfer is a job too, gained nothing over
leaving that transfer to the ring.

## Result

The workers alone on machine B, before the third and the sixth rule:

| | without | with |
|---|---|---|
| library (thousand IOPS) | 187, 173, 172 | 242, 226, 221 |
| one writer (MiB/s) | 391, 362, 370 | 500, 461, 519 |
| 8 writers, two threads, real files | 874, 897, 903 | 955, 953, 985 |
| the same with four threads and no workers, each 63% busy | 987, 1,018, 1,045 | |

With 8 disks on files the finished code gained nothing on machine B: 782 against 795 MiB/s of writes, and 1,587
against 1,537 of reads. The gateway is not the only limit there. Four threads that were half to two thirds busy
reached 1,020 and 1,780, and fio alone read one file at 1,640 to 2,100 with any request size from 128 KiB. It reached 2,700 with
eight files, and why petal does not was not found.

[The totals](../docs/performance.md) still miss 300,000 IOPS. The loop's thread is 99% busy and 90% of that
is user space: the generator 21%, AES-GCM and copies 30%, and the rest is spread over misses on 512
requests' state. On machine A, single runs ranged from 160,000 to 384,000 with the load of its host.

## Whole streams on workers

The goal became 256,000 IOPS and 2 GiB/s. Sockets, wake-ups and the cipher took about three quarters of the disk's thread, and jobs moved only some of that.

| option | outcome |
|---|---|
| Divide the segments among threads | Not built. Cuts, leases, the order of requests, rate limits and the handover would span threads, outside the simulator. One NBD connection would still have one thread. |
| **Move whole connections, with TLS, to event loops on workers** | Chosen. No protocol code sees it. A stream moves by the saved state of the gateway handover, so a light load pays for no hop. |

CPU time alone does not show saturation: a loop at depth 16 is mostly busy with wake-ups. Streams therefore move when an iteration also carries 256 KiB,
and return below three quarters of the rate at that time.

An idle 32-core AMD EPYC virtual machine (Linux 6.18) ran all gateway variants against the same 6 servers, from `92728e3`. Figures are medians
of three alternating runs of 0.8 s, on a disk of 64 MiB. fio did not verify data. In parentheses is the gateway's CPU time per request in µs.

| fio, devices in memory | 60/40, 4 connections at depth 64 | writes, 8 at depth 64 | 1 MiB writes (MiB/s) | the same on 4 connections | 1 MiB reads |
|---|---|---|---|---|---|
| no workers | 100,000 (10) | 77,000 (13) | 353 (2,584) | 477 | 1,208 (828) |
| jobs | 107,000 (15) | 88,000 (19) | 463 (2,537) | 600 | 1,204 (1,183) |
| streams, 2 workers | 124,000 (21) | 106,000 (23) | 490 (3,978) | 673 | 1,031 (2,256) |
| 4 workers that never poll | 175,000 (23) | 162,000 (26) | 794 (3,732) | 895 | 1,284 (2,111) |
| 4 that poll for 50 µs | 219,000 (20) | 173,000 (26) | 751 (3,930) | 922 | 1,158 (2,439) |
| and higher limits | 214,000 (21) | 185,000 (24) | 861 (3,680) | 984 | 1,204 (2,191) |

The last row allowed 1,024 requests a disk and 64 MiB in total. The product has 512 and 48 MiB, which cover these loads.
[Verified runs](io-path-results.md) agree. With 16 KiB requests at depth 256, the longest latency at a server's kill
was 14 to 16 ms against 18 to 20 with jobs, and at its pause 40 to 41 against 41 to 47.

Only NBD reads reach the IOPS goal, and no row reaches 2 GiB/s. Open points:

- A MiB written costs 3.7 ms of gateway CPU time here, so five threads cannot exceed 1.3 GiB/s. More than four workers were not measured.
- One NBD connection's 1 MiB reads gain nothing, for 1.9 times the CPU time. Its client or socket is probably the limit, since vhost-user gains a third.
- 4 KiB reads through vhost-user used exactly one core, so the workers did not start. Guest memory is no stream, which halves the counted bytes.
- As with jobs, a timer does not wait for input that a worker holds.

ThreadSanitizer reported nothing for the streams' tests, or for a gateway with zero thresholds under verified load through a kill and pauses of servers.
In `cluster up`, it reported a race inside the uninstrumented libcrypto between two handshakes, which was not examined.

### Waiting for events

The same method, on real files. CPU times are the gateway's plus the servers'.

| load | variant | IOPS | CPU (µs) | decision |
|---|---|---|---|---|
| 60/40 at depth 16 | sleep | 13,636 | 59 + 179 | |
| | the gateway polls above 8,000 IOPS and below depth 32 | 15,687 | 63 + 158 | kept |
| | it also asks the servers to poll | 18,642 | 52 + 300 | rejected: six lightly loaded servers spin for one guest |
| | always use workers | 13,066 | 177 + 183 | rejected |
| reads at depth 1 | these four | 3,709 to 3,838 | 254 to 263 + 141 to 148 | no gain: the gateway already polls |
| 8 disks at depth 32 | sleep | 97,000 | 20 + 37 | |
| | collect events for 1/8 of the mean latency | 92,000 | 21 + 37 | removed |
| | for 1/4 | 82,000 | 18 + 40 | removed |
| | one thread, no workers | 76,000 | 13 + 36 | remains `threads = 1` |
| 2,000 IOPS | jobs; streams | | 83 + 329; 86 + 324 | |
| vhost-user writes in memory, no workers | check for a closed socket once per event, not per write | 100,000 against 87,000 | 8.9 against 9.9 | kept |

Wrong guess: that larger batches from the gateway would save a third of the CPU time with 8 disks. The servers' share did not fall. The commit
"Choose how a gateway thread waits from its load" has that code.

## Workers must prove their gain

At a fixed 82,000 IOPS on 12 servers, the gateway used 5.6 to 8.7 cores, where 0.5.0 used 2.0. Workers ended only below three quarters of the rate
at which they had started, so a steady load kept them. An idle 32-CPU virtual machine ran `bench/io-path --seconds 1 --data-mib 128` three times on files,
with parts switched off. The table has median rates, and the gateway's CPU µs per request. The disk's own rate varied by a factor of 1.9.

| load | 0.5.0 | earlier policy | without polling above 8,000 IOPS | also without workers and the intent log |
|---|---|---|---|---|
| 60/40 at depth 16 | 8,300 (54) | 21,000 (47) | 19,000 (42) | 16,000 (48) |
| 60/40, four connections | 74,000 (16) | 86,000 (37) | 90,000 (34) | 78,000 (12) |
| 1 MiB reads of 8 disks | 2,014 (1,268) | 2,125 (2,411) | 2,115 (2,483) | 2,233 (894) |
| 60/40 at a fixed 50,000 | (38) | (40) | (38) | (38) |

The workers now stay only while the rate is 1.2 times that of the saturated loop. A trial without a gain lasts 120 ms, and is repeated after a delay
that doubles up to 8 s. The polling was removed: its gain is within the noise, and it keeps a thread busy at any load above 8,000 IOPS.
Long NBD replies reach a worker without a copy. None of these three changes was measured alone; [a later run](final-comparison.md#the-io-path) has them together.
