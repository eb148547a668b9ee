# Where a failover's stall goes

**Problem.** Kills and pauses stalled requests about 17 ms longer than with 0.5.0, and the machine used 1.8 times the CPU time.
The suspects were polling, socket workers, the intent log, wide repair and the batched leader. I added the fair scheduler and a file write for each map update.

**Method.** The [workload](earlier-measurements.md#stalls-on-real-files) of `bench/failover` on an idle machine, with a timeline of 10 ms. A temporary build logged each
slow loop iteration, fair queue wait, device operation, reply, Paxos commit and map update.

## The regression

No reply took over 19 ms while requests took 50 to 80 ms, and they ended 20 ms after the gateway's first new map. The bypass was four commands, one after another.
The 20 disks had 5,120 segments, against 640 in 0.5.0. A disk that is large beside the devices gets [extra slots](true-usable-capacity.md), up to 64 for each device in all.
That limit counted only committed disks, so each disk of one batch of creations had the whole allowance. It now counts the batch too.

| 82,000 requests a second, ms | segments | kill | its return | pause | its return |
|---|---|---|---|---|---|
| 0.5.0 | 640 | 32 to 39 | 28 to 38 | 55 to 67 | 33 to 83 |
| before | 5,120 | 46 to 62 | 38 to 49 | 73 to 79 | 34 to 44 |
| before, with no disk counted as heavy | 5,120 | 49 to 56 | 31 to 51 | 67 to 81 | 29 to 46 |
| **the limit counts the batch** | 1,376 | 37 to 41 | 35 to 42 | 59 to 63 | 33 to 39 |
| that, with disks of 16 MiB as a control | 640 | 34 to 41 | 31 to 39 | 51 to 60 | 30 to 39 |
| that, with `suspicion_timeout` 6 ms and `probe_timeout` 50 ms | 1,376 | 35 to 38 | 36 to 47 | 31 to 39 | 34 to 35 |

The CPU time is a separate matter. The gateway used 5.6 to 9.0 cores instead of 2.0, in steps of about three, which fits its [socket workers](worker-pool.md).

At 104,000 requests a second, 0.6.0 remains slower than 0.5.0, also without a fault, for a reason that I did not isolate. Three further clusters of the traced build had
kills of 49 and 41 ms; 117 and 38 ms; and 327 ms and 14 s. During the last, the host withheld 286 CPU seconds from the machine. 0.5.0 had 31 to 50 ms in the runs between them.

## The limit

| part, ms | kill | pause |
|---|---|---|
| the write is already in flight | up to about 15 | the same |
| the verdict | 9 to 14, until the kernel has closed the sockets | 31 to 34, two timeouts |
| planning and a Paxos commit, on the disk that the devices keep busy | 9 to 14 | 8 to 15 |
| the repeated write, with the backlog | up to about 15 | the same |

A write's p99 on this disk is over 10 ms, and a kill puts three durable writes in series. An earlier verdict (6 to 11 ms in the last row) therefore gains only 3 ms.
The shorter timeouts do bring a pause below 60 ms at this rate. They were rejected: three runs had 9 bypasses for 6 faults, and the default timeouts bypassed no healthy server.

## Rate-limited devices

12 servers with devices of 2,000 operations a second in memory ran 12 uniform disks at 80% load, which was 25,000 requests a second. Both clusters ran at once, at a high priority on a loaded machine.
These are ranges of the longest request over six kills, in ms:

| | 3 s without a fault | the outage of 2 s | the return |
|---|---|---|---|
| 0.5.0 | 39 to 74 | 47 to 67 | 119 to 195 |
| with the limit | 42 to 143 | 41 to 95 | 75 to 100 |

At normal priority, with load averages over 150, both had a third of that peak or less, and built backlogs of 7 s (0.5.0) and 27 s (at 1.6 times the rate).

## Is the rule for slow servers too eager?

With the default timeouts, the 18 clusters of 0.6.0 with faults on the idle machine had exactly one bypass for each pause. On a machine that compilers overloaded, 29 of 387 test clusters
bypassed a server. A process that is not scheduled for 31 ms cannot be told from a paused one, so a longer timeout would add to every pause's stall. The rule is unchanged.

`test_reads_use_all_three_replicas` does not need its retry because of a bypass. One of 24 series split its reads 68, 168 and 664 without any. `ReadBalancer` integrates differences of load,
so by its constants a delay of 30 ms moves about a tenth of the reads, and at depth 1 the loads are too small to undo that within a series of 0.5 s. The retry stays.

## The fair queue held back hot disks

With socket workers that must prove their gain, the gateway used 2.2 cores, and both releases still had returns of up to 290 ms and stalls of 60 ms without a fault.
Each variant below ran in three clusters on the idle machine, at 104,000 requests a second, in the traced build. Cells are ranges of the longest stall, in ms.

| variant | no fault | kill | its return | pause | its return |
|---|---|---|---|---|---|
| unchanged | 100 to 104 | 43 to 164 | 65 to 279 | 70 to 156 | 118 to 257 |
| four gateway threads | 47 to 98 | 43 to 99 | 77 to 232 | 52 to 76 | 83 to 272 |
| 640 segments | 47 to 76 | 31 to 39 | 53 to 242 | 60 to 111 | 44 to 493 |
| deltas get no repair window | 39 to 94 | 52 to 100 | 87 to 178 | 62 to 77 | 46 to 333 |
| no disk counts as heavy | 27 to 36 | 32 to 40 | 45 to 54 | 64 to 67 | 28 to 48 |
| devices in memory | | 19 to 24 | 26 to 29 | 42 to 49 | 21 to 25 |

**Wrong guesses.** Both gateway threads were at 100%, so I suspected them. Four threads raise the peak from 120,000-125,000 to 130,000-151,000, and leave the stalls.
Deltas without a window only made the repair three times as long. Three runs without socket workers, at 100,000, had returns of 73 to 335 ms.

**Cause.** In the longest stalls, requests spent up to 90 ms in the [fair queue](fair-queueing.md), and about 15 at the device. A hot disk has six times the load of the others, so on some
devices it passes the factor of 8 and becomes heavy. Its window was then twice the other disks' outstanding work, but at most 16. With commits of 10 ms, that is about what it needs on average,
so any delay built a queue that took a second to drain. The queue raised its demand, which kept it heavy. The earlier control with no heavy disk ran at 82,000, where 16 suffices.

`bench/stalls --rate 104000`, in two series of three alternating runs:

| limit of the guaranteed window | no fault | kill | its return | pause | its return | worst p99 in a return |
|---|---|---|---|---|---|---|
| 16, as before | 35, 184, 41 | 81, 46, 57 | 147, 209, 99 | 125, 65, 70 | 283, 104, 92 | 38 to 142 |
| 8 ms of the device's work, up to 64 | 35, 34, 30 | 48, 49, 38 | 72, 49, 47 | 84, 71, 62 | 52, 106, 50 | 17 to 38 |
| 16 ms, up to 256 | 28, 26, 24 | 59, 44, 48 | 43, 50, 129 | 67, 82, 71 | 57, 64, 39 | 16 to 75 |
| that, and four times the other disks' work | 24, 32, 24 | 42, 45, 49 | 47, 56, 51 | 92, 78, 65 | 45, 46, 79 | 14 to 27 |
| no disk counts as heavy | 28, 25, 30 | 50, 38, 39 | 62, 38, 40 | 74, 67, 68 | 43, 35, 44 | 15 to 18 |
| second series: 16 | 62, 148, 127 | 93, 279, 88 | 164, 489, 130 | 206, 183, 62 | 124, 237, 85 | 38 to 360 |
| 8 ms, up to 64 | 33, 28, 35 | 65, 49, 45 | 44, 47, 50 | 67, 82, 70 | 51, 50, 73 | 16 to 36 |
| **that, and 16 ms for all heavy disks together** | 28, 32, 24 | 41, 47, 49 | 50, 64, 56 | 71, 71, 79 | 64, 64, 45 | 15 to 22 |

The last rule was kept. A light disk's outstanding work grows with the delay that the windows cause, so without the common limit many heavy disks could each reach 64.
A device of up to 2,000 requests a second keeps the limit of 16, and beside light disks with under 8 requests outstanding nothing changes.

**The remaining limit** is the shared disk, as divided [above](#the-limit): it stalls requests for about 30 ms without a fault, and with devices in memory the same rate meets all three goals.
