# A boot storm of 500 clones

## Problem

500 clones read the same blocks at once. The target is that other disks keep their p99 within twice its usual value, while a server dies.
The first guess was that nothing was needed, because fair queueing counts all those reads as one disk, the parent.

That was wrong. The clones advance in step, so all 500 requests arrive at the two devices of one stripe, 16 MiB at once, and then move on. A device
classifies its disks every 50 ms, by which time the whole burst is in its queue.

## Measurements

`BootStormTest` in the simulator: 12 servers with one drive each, of 10,000 IOPS and 50 MiB/s, which serves one request at a time. Each clone reads
32 KiB after 32 KiB. Two other disks get 1,000 requests a second, with a usual p99 of 1.2 ms. Each row is one deterministic run, and includes the rows above it.

| change | gateways, and MiB for each clone | storm | other disks' p99 | their longest |
|---|---|---|---|---|
| none | 10, 1 | 5.1 s | 141 ms | 365 ms |
| A burst of snapshot reads is heavy at once. | 10, 1 | 5.6 s | 2.3 ms | 11 ms |
| Equal reads of one gateway thread share a request. | 10, 1 | 0.12 s | 4.2 ms | 5.2 ms |
| The test has 67 gateways: 120 ms gave no percentile, and 50 clones for a gateway flattered the sharing. | 67, 2 | 1.5 s | 2.4 ms | 5.5 ms |
| Reads of the parent are split to its window, as any heavy disk's are. | 67, 2 | 1.7 s | 3.5 ms | 8.4 ms |
| The test has no defragmentation, whose moves of 10 ms began only after the baseline. | 67, 2 | 1.6 s | 2.7 ms | 7.3 ms |
| A burst starts at the smallest window, unless the device has measured one. | 67, 2 | 1.9 s | 1.5 ms | 4.9 ms |

The splitting showed no gain by itself, and was not measured again without defragmentation. The last change mattered because each device needed three late requests to shrink its window from 4 to 1.

Gateways also report a store as slow when the parent's reads queue there: 1,406 reports and 145 probes in one storm, without a bypass. That was left as it is. A cache of parent blocks in the gateway was not built.

## Real processes

`bench/boot-storm --boot-mib 8 --boot-iops 20` with an `-O1` build, 8 servers and 4 gateways, on 32 cores that other work kept without idle time (load average 70 to 200). Every read of every run was right.
The latencies show that machine more than petal, and neither confirm nor refute the target.

| build, devices | other disks' p99, usual and in the storm | the same while a server dies |
|---|---|---|
| before the changes, ext4 | 28 and 109 ms | 36 and 55 ms |
| after, ext4, at the highest load | 13 and 1,309 ms | 37 and 1,309 ms |
| after, tmpfs | 3.1 and 27 ms | 3.1 and 5.2 ms |

The cause of the 1.3 s was not established. It did not occur on tmpfs, and over 100 processes were waiting for that file system's disk two minutes later.

## An idle machine

[Three runs on real files](../docs/performance.md#clones-and-backups) gave ratios of 1.5 to 2.0 with all servers, and **2.6 to 3.1 while a server dies, which misses the target**.
The other disks' longest request then took 53 to 62 ms, against 13 to 18. An earlier build gave 2.14 (1.85 to 2.36). A kill without a storm was not measured as a control.
