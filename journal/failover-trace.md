# Where a failover's stall goes

**Problem.** Kills and pauses stalled requests about 17 ms longer than with 0.5.0, and the machine used 1.8 times the CPU time.
The suspects were polling, socket workers, the intent log, wide repair and the batched leader. I added the fair scheduler and a file write for each map update.

**Method.** The [workload](../docs/failures.md#stalls-on-real-files) of `bench/failover` on an idle machine, with a timeline of 10 ms. A temporary build logged each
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
