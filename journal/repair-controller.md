# Sizing repair by feedback

## Problem

The [budget](repair-budget.md) was tuned on devices that serve one request at a time. A long copy waited
for an idle device, moved one latency's worth of blocks and waited for their commit. An SSD under load is
never idle, so on real files re-mirroring fell from 496 to 44 MiB/s at a tenth of the peak load.

## Controllers

Each sets a window of records in flight on one device. Commit `89787b5` has all three, selected by
environment variables.

- **Percentile:** every 10 ms, the window changes by the error in the fraction of requests above a target.
- **Mean:** it grows by 8 records, or shrinks by 30% if the interval's mean latency is above a target.
- **Fixed:** 256 records, as a control.

One run in each cell for separate machines (8 servers of two cores), two for one machine (8 cores, 8 servers
on one disk), and three to six for rate-limited devices. The first two groups allowed eight copies a target.

| | 0.3.0 | percentile | mean | fixed |
|---|---|---|---|---|
| separate machines, 80% load: MiB/s | 61 | 133 | 93 | 337 |
| worst p99 in ms; about 32 without repair | 48 | 41 | 40 | 705 |
| separate machines, 10% load: MiB/s | 212 | 278 | 298 | 499 |
| one machine, 80% load: MiB/s | | 124, 132 | 99, 131 | 182, 274 |
| worst p99 in ms | | 1,021, 428 | 147, 71 | 1,864, 752 |
| one machine, 10% load: MiB/s | | 183, 172 | 220, 175 | 390, 541 |
| rate-limited, 80% load: seconds | 17.5 to 21.9 | 18.2 to 21.7 | 20.2 to 21.0 | 3.8 to 4.2 |
| p99 ratio | 1.38 to 1.50 | 1.33 to 1.56 | 1.42 to 1.57 | 62 to 68 |

Feedback is necessary. Between the two controllers the evidence is thin. The percentile was 40% faster at
the same p99 on separate machines, and the mean had the better p99 on one saturated machine. I kept the
percentile: nine requests in ten are below its baseline by construction, however noisy the device is.

The former budget stays as the floor. On a saturated serial device no window is small enough.

## Each change by itself

| change | effect |
|---|---|
| one copy a loaded target, not eight | Separate machines: about 75 MiB/s, not 133. One machine: 106 MiB/s at a p99 of 138 and 67 ms. So a target takes three copies only while its window is large. |
| a lowest target of 5 ms, not 2 | 410 and 405 MiB/s at 10% load, not 183 and 172. |
| a lowest target of 8 ms over one plus the outstanding requests, and a factor of 1.2, not 1.3 (kept) | 106 to 306 MiB/s at 10% load, on other machines. It was meant to give 5 ms at light load and nothing at 80%. It appears to give less, and is the first thing to tune. |

The baseline needs time without repair. Devices that share a disk, a network or processors would measure
each other's repair and ratchet their targets up, so their pauses are aligned on the machine's clock.

## A wrong guess about seconds of p99

With a server joining at 80% load on one machine, the p99 was 2 to 7 s. I took it for a queue at the
gateway, which no store can see, and had gateways flag their backlog (`e4f456e`). Growth fell to 6 to
19 MiB/s and the p99 stayed at 1 to 8 s, so the signal was removed.

Per-disk figures showed one disk at 3 s and nine at 45 ms, and the new server had 60 to 120 requests in its
fair queue. Repair raised the light disks' latency above that of the idle device, and fair queueing made
the busiest disk pay for it. The window did not see that wait, because it timed requests from their dispatch.
It now times them from their arrival, and a copy's target gives a heavy disk a larger minimum. In three runs
on a busy machine the queue was then empty in most samples. No quiet machine has repeated the measurement.

## Copies that did not resume

The cursor of a delta was valid only for one run of writes. Each attempt also logged its copied blocks as the
replica's own changes, which the next attempt copied again. The cursor is now stored with the watermark up
to which its blocks are complete. With ten restarts, a simulated 16 MiB delta read 53 MiB, and now reads
under 20.

## Slow returns

`bench/run` sometimes took 17 or 42 s to become healthy. Twelve runs of 0.3.0 took 1.9 to 5.2 s, and nine of
this version 2.5 to 3.9 s, so the slow case did not recur and its cause is not proven. The code had two
faults that fit it. A returning server that was the source of a move never rejoined, because it was no home.
And the move kept the urgency with which it began, so the segment waited for a background copy.

When the only source of a rebuild restarted after 3 s, requests on 0.3.0 waited 4.9 to 6.0 s. I blamed large
transfers ahead of the seal's commit, but the configs showed one failed seal and then 2 s without an attempt,
which is the leader's longest retry delay. After the changes to sealing in this version, the same runs wait
3.1 s.
