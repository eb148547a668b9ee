# The stall at a server's return (goal missed)

**Problem.** At 80% load, no request should exceed 30 ms at a kill, or 60 ms at a pause or a return. On rate-limited devices, returns took 149 to 225 ms.

**Where the time goes.** With simulated parallel drives, the longest request takes 1 to 2 ms at a kill or a return, and 28 to 33 ms at a pause, with two or three copies. So the protocol
meets the goals, and the rest is queueing. At 80% load a rate-limited device is 95% busy, and requests reach 20 to 50 ms without a fault. A delta's transfers followed each other without a pause.

**Method.** Simulated time; 12 servers at 2,000 blocks a second; 12 disks of 6 MiB; 13,200 requests a second with two copies, and 10,200 with three. Each cell has the longest request, in ms,
at the returns after a kill, a pause, a kill and a pause, of 2 s each.

| option | two copies | three copies | seconds until healthy |
|---|---|---|---|
| before | 135, 79, 116, 114 | 113, 174, 192, 169 | 2.9 to 4.1 |
| A: a new view does not repeat the reads that an unchanged replica has | 127, 88, 89, 142 | 137, 119, 138, 155 | 2.9 to 4.1 |
| **B: a delta waits until the device's queue is half its mean** (on a later build) | 113, 91, 73, 94 | 92, 104, 84, 58 | 2.9 to 5.3 |
| A and B | 125, 52, 87, 70 | 95, 81, 95, 60 | 2.9 to 4.7 |
| A and C: transfers of half the size | 116, 72, 106, 81 | 137, 99, 86, 79 | 3.5 to 5.3 |
| A, B and C | 118, 75, 60, 59 | 95, 87, 78, 260 | 4.7 to 8.3 |
| A, B and no repair window for deltas | 135, 57, 131, 88 | 90, 86, 107, 55 | 2.9 to 4.7 |

B was chosen, for segments that survive a further failure. It replaces a rule that paused only above 30 ms of mean latency. C lengthens the repair for little gain.
A was the first guess, since latency doubled within 100 ms of a return. It raised the stall beside a slow device from 446 to 799 ms, for a reason that was not found. It is commit `9224eca5`.

**Limit.** [Real processes](earlier-measurements.md#stalls-on-rate-limited-devices) on a busy machine miss all three goals; they exceed 30 ms without a fault. Those runs show B's gain only for the
return from a pause with three copies. With two copies, kills and pauses were slower than with 0.5.0, also in two further runs without a warm-up (80 to 150 against 58 to 87 ms for a kill,
100 to 207 against 77 to 138 ms for a pause, and 219 and 446 against 150 and 174 ms for a restart). Simulated time shows no such difference, and [a later trace](failover-trace.md) on real files found eight times the segments.

A later build ran on real processes with and without B, at 12,900 requests a second with two copies and no warm-up, at a load average of 125. These are ranges of the longest request, in ms:

| build | clusters | first 3 s, no fault | kill | pause | return | mean of the returns |
|---|---|---|---|---|---|---|
| 0.5.0 | 2 | 33 to 35 | 53 to 79 | 64 to 108 | 68 to 136 | 105 |
| without B | 4 | 157 to 178 | 74 to 152 | 99 to 146 | 102 to 178 | 134 |
| with B | 4 | 164 to 180 | 72 to 141 | 106 to 126 | 91 to 145 | 113 |

So B is not what makes kills and pauses slower than with 0.5.0. The stall at the start of the load is unexplained too.

**Two earlier stalls.** A stall of 2 s after two of three servers were destroyed did not recur: 49 to 53 ms in three runs on real processes, and at most 192 ms in 18 simulated double failures.
Stalls of 2 to 3 s after a gateway's reboot beside lost servers were not examined. They equal the read lease, and a new process's [wait for a second server](sole-copy-rule.md).
