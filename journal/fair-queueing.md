# Fair queueing between disks

## Problem

A device serves requests in arrival order, and a storage server passed each one on at once. Beside a
disk at depth 256, a light disk's p99 was 18 to 27 times its idle value; beside 1 MiB sequential
writes, 20 to 49 times. The target is 2, at no cost to equally busy disks.

Unless noted, figures are from `bench/noisy-neighbor` on 6 servers with rate-limited devices in memory
(2,000 IOPS, 32 MiB/s) under `chrt -r 1`, on a 32-core machine with a load average of 30 to 100 from
other work. Those for options are single runs. "Ratio" is the light disk's p99 over its idle p99, and
"share" is what the heavy load keeps of its rate alone. `docs/fairness.md` has the final figures.

## Design

Reordering a queue in front of the device is useless unless the device's own queue is short, and a
short queue for everybody would end group commit for the main job. So only a disk with far more
outstanding work than another active disk is bounded, with a window that follows that other disk's
latency. Nothing else is queued or copied. A deficit round robin was not built: one window per heavy
disk in front of a FIFO gives them equal shares already (a unit test shows it at depths 64 and 512).

## What each part gains

| option | load | ratio | share |
|---|---|---|---|
| none | `1m` | 31 | 0.99 |
| window at the server only, so one 256 KiB write at a time | `1m` | 3.4 | 0.92 |
| and the gateway splits requests to the window, counted in blocks | `1m` | 1.9 | 0.12 |
| and the window counted in units of 16 KiB (kept) | `1m` | 2.0 | 0.43 |
| fixed window of 4 | `4k` | 2.9 | 0.61 |
| fixed window of 2 | `4k` | 1.9 | 0.40 |
| adaptive window, which settles at 1 | `4k` | 1.15 | 0.35 |
| and strict priority at a window of 1 (kept) | `4k` | 1.07 | 0.35 |

The second row came from a build whose client was out of date by accident, and showed that the server
cannot do this alone: a write is one log entry, so only its owner can split it.

The share is low because a write that is committed alone costs two device operations, and because
the device is idle while the server wakes up, which was slow on this machine.

A light disk that only reads had ratios of 2.2 to 2.9. It waits for one write, which takes twice as
long as its read, so only idling the device could meet the target. Reads of a disk that also writes
are compared with idle writes, since those determine its p99.

## Classification

The first rule held each disk's peak demand, and required a factor of 16.

- With eight clusters running at once, the ratio was 14. A pause raised the light disk's demand, the
  heavy disk lost its class and emptied its queue into the device, and that raised the light disk's
  demand again. A unit test with a 200 ms pause gave a ratio of 69. A moving average with
  hysteresis passes it.
- In a FIFO, demands are proportional to throughputs. A factor of 16 therefore left a disk with a
  tenth of the requests unprotected. It is now 8.

## Several heavy disks

Eight disks at depth 32, beside a light disk with 50 requests per second:

| smallest window | light p50, ms | light p99, ms | share |
|---|---|---|---|
| 1 | 2.9 | 26 | 0.79 |
| 2 | 4.6 | 14 | 0.91 |
| 4 | 7.1 | 24 | 0.98 |
| 8, the number of heavy disks (kept) | 10.2 | 41 | 1.00 |

None meets the target. A real cluster always has some light disk, and one that loses a fifth of its
capacity at 80% load never drains a backlog, so throughput wins here.

## The idle latency

The first estimate was the mean plus two deviations of requests that had the device to themselves.
On rate-limited devices it gave ratios of 1.1 to 1.5 in seven runs and 3.1 in one. On real files the
window stayed at its minimum: the heavy disk kept 8 to 12%, and the light disk's median was below its
idle one. Tracking the p99 directly gave 16% in one run; a trace showed the window growing only from 4
to 7 in seven seconds. With accelerating growth, runs gave 5 to 81%. The rate-limited ratios rose to about 1.7.
All six servers shared one physical disk with other work.

## On quiet machines

On an idle 32-core machine the ratio was 1.4 to 2.2 on both kinds of device. A trace of the light
requests on an 8-core machine showed why, for the rate-limited ones: the window was above 1 for a fifth
of the requests, where a write's p99 was 4.7 ms instead of 2.6, and the heavy disk gained nothing by it.
The controller found its limit only by exceeding it, for 3% of the requests, which a p99 sees. On real
files the light disk's latency was the same at windows from 2 to 32.

Ranges over both heavy loads, on the 8-core machine, whose real files were noisy:

| growth rule | rate-limited: ratio | real files: ratio | real files: share of `1m` |
|---|---|---|---|
| until a request exceeds the target | 1.23 to 1.77 | 0.95 to 2.29 | 0.24 to 0.72 |
| a fixed window of 1 | 1.10 to 1.23 | 1.23 to 2.11 | 0.12 |
| five times slower | 1.23 to 1.70 | 1.14 to 2.05 | 0.10 to 0.47 |
| not if the latency times (w + 2) / (w + 1) would exceed it | 1.12 to 1.25 | 1.13 to 1.90 | 0.14 to 0.19 |
| not if the latency plus the measured delay of one unit would (kept) | 1.27 to 1.49 | 1.00 to 1.66 | 0.42 to 0.79 |

The fourth assumes a device without parallelism, and so mistook the real disk's noise for queueing. The
second to fourth were switches in a build that was not committed.

On the idle machine, `1m` on real files still gave 1.84 to 2.16 in six runs. In alternating runs, a
target of 1.35 times the idle p99 instead of 1.5 (commit b081db5) gave 1.61, 1.38 and 1.95 against 2.16, 1.91 and 1.84.
The heavy disk's share fell from 0.42 to 0.50 to 0.18 to 0.39. It was kept, because the light disk's
bound is the requirement.

## The limit of pending writes

The block store refuses writes beyond 64 MiB that are not yet durable. Refusing them to the gateway
starved a retry behind new writes (simulator seed 7016609), so a FIFO backlog was added behind the
scheduler. That second queue had three defects: a light disk waited behind all of it, the scheduler did
not count it as demand, and nothing emptied it on a hung device.

The limit is now a condition of the scheduler's own queues. In `write_backlog_test.cc`, with a limit of
16 KiB, 1 ms devices and a neighbour at depth 256, the light disk's longest request fell from 92 ms to
4.2 ms. Without the two new rules for emptying the queue, a hung device kept 53 requests after it went
offline, and five reconnections of a gateway with 64 requests left 332.

Two options were rejected on paper. Refilling the store after every completed write would leave no
space for repair, which does not use this queue, so writes still resume only once all earlier ones
are durable. A fixed size for the queue would have to refuse requests, which brings the starvation back.

## Cost

Driving the scheduler alone, a request costs 36 to 48 ns with 8 disks, 56 to 73 ns with 100 and 141 to
183 ns with 3,000. The main job through NBD on devices in memory, alternately without and with it:
155,000 and 162,000, 95,000 and 106,000, 138,000 and 121,000 IOPS, which is noise.

One disk alone on rate-limited devices gave 14,089 to 14,124 IOPS without, and 14,106 to 14,128 with. In the seconds
after a light disk left, it was 1 to 6% slower than without fair queueing; the cause was not found.

## Handover

The guess was that stalls of 16 to 160 ms in a rolling restart came from the protocol. They did not.
In the simulator the longest request of a rolling restart takes 1.8 ms. With devices in memory a stop
stalled at most 11 ms, against 22 ms in phases without any restart. On real files, phases without a
restart stalled for 57 to 199 ms and stops for 44 to 166 ms: the shared disk's flushes. A handover puts
three flushes in sequence (seal, activation, the repeated write), so it needs them under about 15 ms.

That guess held on the idle machine, with stalls under 19 ms on real files. In two runs in which the
host took its processors away, phases without a restart stalled for 80 ms and returns for 113 ms. The
benchmark also counted the first 50 ms of a stop for the phase before it; the phases now have a gap.

Nearly saturated devices are the real miss. At 10,000 requests a second on rate-limited devices, a return
stalled for 130 to 171 ms, because a delta yields only above a mean latency of 30 ms and 12 queued
requests. With 8 ms and 6 it was 67 to 142 ms, and with 4 ms and 3 it was 70 to 112 ms, while the whole
run took 41 to 42, 44 to 45 and 45 to 48 s. Neither meets the target, and both lengthen the time with one
copy, so the thresholds are unchanged. Making a covered delta wait for an idle device was not tried.

## Measurements before 0.3.0

`bench/noisy-neighbor` runs a light disk (200 requests per second of 4 KiB, 60% reads) through NBD,
first alone and then beside a heavy one: `4k` at depth 256 with 60% reads, or `1m` sequential writes
at depth 8. These are three runs of `bench/noisy-neighbor --heavy 4k --heavy 1m --gateway same`, with 6
servers on an idle 32-core AMD EPYC virtual machine. The real files share its one virtual disk. The
rate-limited devices (`--dir /dev/shm --device-iops 2000`) are in memory, with 2,000 IOPS and 32 MiB/s.

| devices | heavy disk | idle p99, ms | p99 over idle p99 | heavy disk alone, requests/s | it keeps |
|---|---|---|---|---|---|
| real files | `4k` | 1.2 to 1.7 | 1.46, 1.22, 1.30 | 104,000 to 119,000 | 10 to 12% |
| real files | `1m` | 1.3 to 1.4 | 1.61, 1.38, 1.95 | 457 to 531 | 18 to 39% |
| rate-limited | `4k` | 2.2 | 1.73, 1.53, 1.59 | 13,800 to 14,100 | 34% |
| rate-limited | `1m` | 2.1 to 2.4 | 1.49, 1.49, 1.50 | 83 to 84 | 44 to 45% |

The rate-limited rows were measured with a window target of 1.5 instead of 1.35.
Without fair queueing the ratio is 18 to 27 (`4k`) and 20 to 49 (`1m`) on the rate-limited devices,
measured on a loaded machine.

A disk alone reaches 14,100 IOPS on the rate-limited devices with and without fair queueing. The
accounting costs a server 0.04 µs per request with 8 disks on a device, and 0.14 to 0.18 µs with 3,000.
