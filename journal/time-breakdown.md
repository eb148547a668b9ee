# Where the time goes in the main job

**Size.** The run has the main job's node counts, but **all on one machine**, because no others were available: 240 storage servers with 12 devices, 20 that join, 400 gateways,
3 metadata servers, and 3,000 two-copy disks of 200 GiB. They share 32 virtual CPUs (AMD EPYC) and 126 GiB under Linux 7.3, and talk TLS over 87,000 loopback connections.
Devices are files of 22 MiB in memory, so no time is spent on a disk. Each disk uses its first 2 MiB. The load is verified, 4 KiB with 40% writes; a tenth of the disks gets 40%,
with Zipf exponent 0.9. A "machine" below is a process. This is **one run**, of `46f331cc`, and it needed 101 GiB.

```sh
bench/time-breakdown --dir /dev/shm/fleet --setup-seconds 90 \
    steady@0.05 server-loss@0.05 growth@0.05 steady@0.15 steady
```

## The table

The main job is the row in bold: 15 s at 600,000 requests a second. **It took 51.6 s, 3.4 times its limit.** No request failed and no read was wrong in any phase.

| phase | took; limit | half, 90%, last | the 32 CPUs | why the last were last |
|---|---|---|---|---|
| 240 servers format their devices and register | 6.5 s; 5.9 s | 5.4, 6.3, 6.5 s | 14% computing, 77% kernel, 9% idle | They were started last, and all had 264 MiB to zero. |
| 20 generators create, attach and prewrite 150 disks each | 51 s; 3 s | 48, 50, 51 s | 30% computing, 17% kernel, **52% idle** | They waited for others: the attachments. See below. |
| 30,000 a second | | read 6.2 ms, slowest 1% 76 ms; write 10 and 117 ms | 42% computing, 24% sending, 2% devices, 13% other kernel, 19% idle | Waiting for a core: a server's loop ran 5%, waited for a core 39%, and slept 56%. |
| a server falls silent at that rate | longest request 1.25 s | read 5.9 and 71 ms; write 10 and 109 ms | 25 busy | A fault. The leader bypassed it for all disks after 0.7 s, and declared it down after 1.1 s. |
| 20 servers join at that rate | 421 MiB moved in 19 s, unfinished; longest request 0.86 s | registered after 7.56, 7.59, 7.64 s; read 5.0 and 164 ms; write 8.1 and 336 ms | 45% computing, 44% kernel, 11% idle in the first 10 s | They waited for the leader, which changed as they began to zero 5 GiB, and again 7 s later. |
| 90,000 a second | 89,100 completed | read 73 and 419 ms; write 138 and 956 ms | 53% computing, 33% sending, 2% devices, 11% other kernel, 1% idle | Waiting for a core: 78% of a server's time, and 80% of a gateway's. |
| **9.0 million requests, offered in 15 s** | **51.6 s; 15 s** | **48.9, 51.5, 51.6 s**; read 13 and 41 s; write 15 and 41 s | **58% computing, 32% sending, 2% devices, 8% other kernel**, none idle | The machine was busy. Every loop waited for a core for 89% of its time, and the tail is 0.1 s. |

## How it was counted

- **The limit of the main job.** `bench/tcp_echo` made the same exchanges on as many connections, without TLS, storage or checks. It completed 668,000 a second on 26.3 cores, which is 39 µs each.
  The 9.0 million would then need 11 s of the 32 cores, so the limit is the 15 s in which they are offered. That step of 5 s began with a backlog, and its median latency was 1 s.
  petal used 31.9 cores for about 50 s, which is 175 µs each, with the generators' 6%.
- **The limit of the start** is its measured CPU time, 29.2 cores for 6.5 s, on 32 cores. It assumes that the zeroing is needed, and is no independent bound.
  **That of the prewrite** is its 1.5 million blocks at 39 µs on 32 cores, rounded up for the second copy. The other phases have a fixed length, or too little data for a limit to mean much.
- **Finish times** are from the logs. Those of the main job are each generator's last due second plus that second's longest latency, so they can be 1 s too late.
- **Shares of the CPUs** with "sending" are 3 s of `perf record -a -g -F 49`. A stack with a socket or TCP function is sending, one with a file function is a device, and user code is computing, which includes TLS.
  The others are from `/proc/stat`. The loops' shares are from `/proc/PID/task/TID/schedstat`.

A request's mean time, in ms, from the daemons' histograms on 24 servers and 24 gateways:

| requests a second | read: in the server; in the gateway, with the server | write, likewise | at the generator: read; write |
|---|---|---|---|
| 30,000 | 0.7; 6.0 | 0.8; 13.6 | 12.8; 20.8 |
| 90,000 | 11; 66 | 19; 160 | |
| 600,000 offered | 41; 596 | 92; 1,260 | |

## What it shows

- **The machines were busy, so each needs less to do.** At 30,000 a second petal used 25 cores, and the control 3.7. With the disks attached and no load, the machine still used 10.5 cores, the
  run's own monitors included. That cost and the user code of the small batches come first; the profile has no user symbols, so it does not name the functions.
- **The setup mostly waited.** The leader attached 200 disks a second at best, and 7 a second for 20 s in between. The cause of that interval is not diagnosed; [disk creation](batched-failover.md) is known to be quadratic.
- **Overload becomes a false mass failure.** While the backlog drained, the leader logged over 250 verdicts of "down" for 259 running servers, and bypassed servers for single gateways 127 times.
  It started no re-mirroring that the events show, and the verdicts ended with the load. Here the metadata servers themselves waited for a core for 78% of their time; on real machines they have their own.
- **Placement is uneven for disks that use only their first slots.** Some devices passed 90% with a mean of 4 MiB, and writes waited for moves. With devices of 12 MiB, the setup stalled on that, and was abandoned.

Nothing was optimized. On separate machines, the same job [held its rate](../docs/scale.md#240-servers-through-failures) with 0.6.0, and took 286 µs of petal's processes for each request, with three copies.
That run has no such table, and is the one to repeat when machines are available.
