# Shifting reads along the chain

## Problem

When a server dies, its two ring neighbours inherit its reads. At 80% load that saturates them. The
chained-declustering answer is for every survivor to pass some reads on to the next.

## Options

1. **No shifting** (`petal bench --no-read-shifting`): a random replica for each read.
2. **The client's own pending requests**, as in Petal. Not built: a gateway with a few light disks has
   almost no requests pending, and so no signal.
3. **Fixed chain shares, corrected by reported load.** The shares k/(M-1) apply at once, from the new
   map alone. Each reply carries the store's load, and each segment integrates the difference between
   its two stores. Chosen.

The load is N/(1+N), where N is the mean number of outstanding requests over 100 ms. The busy
fraction was the first idea. It fails on paper for an SSD, which is always busy long before it is
full, and in the experiments for group commit: devices were 94% busy at 80% load and 96% at 86%.

## Measurement

`bench/server-death --device-iops 1000 --scenario one-ring --scenario one-ring-control`: 16 servers,
all disks on one ring, three alternating runs on an 8-core virtual machine.

| after the kill | with shifting | without |
|---|---|---|
| survivors' mean load, % of maximum | 86.4, 86.2, 86.2 | 86.2, 86.2, 86.4 |
| busiest survivor | 88.0, 88.3, 88.9 | 104.6, 99.8, 99.1 |
| worst disk's p99 over its value before | 1.46, 1.48, 1.39 | 5.6, 4.7, 3.9 |

The control is less bad than a pure halving would be, because hedged reads still move some load.
The gain of the correction alone, apart from the fixed shares, was not measured.

## Spares were chosen at random

Later runs on one ring had a survivor 5.2 points above the mean, and a p99 ratio of 1.74. Counting the
spares by server in six runs showed why: a server had 0 to 10 of them, where the mean is 2.6. The leader
preferred the store with the fewest segments, but it chooses all spares of a failure before the global
state shows any. Read shifting hides that on most servers. The failed server's two neighbours cannot
shift, because nearly all their reads have no other replica: one with 5 spares stood 4.6 points above
the mean.

The leader now counts its recent choices, and the segments whose reads each store inherits. Counting
the inherited segments one choice at a time still gave a neighbour 2 spares, because all of the other
neighbour's segments come first. It now counts them in advance. The neighbours get no spare, and the
others at most 4.

## Bursts

With skewed load on 16 servers, the ratio was still 1.5 to 1.6 with every survivor within 1.3 points.
The p99 comes from bursts: a device's queue grows to several times its mean for some tens of
milliseconds. The reported load is a mean over 100 ms.

| option | verdict |
|---|---|
| larger commits on a busy device | Not built. They lengthen the short cycles, and the p99 is made of the long ones. |
| the present queue length in each reply | Not built. With 400 gateways, each hears from a store less often than a burst lasts. |
| the store declines a read when its queue is long | Chosen. It has exact information, and the other replica answers one round trip later. |

The figures from here on are from the shipping code in simulated time, which repeats the experiment
without scheduling noise and agreed with the real p99 within 10%. Commit `439a8f4` has that program.
Skewed load on 16 servers, three seeds, with the former repair budget:

| a store declines above | reads declined, before and after the kill | p99 before, ms | ratio | ratio while re-mirroring |
|---|---|---|---|---|
| never | | 33 | 1.34 to 1.52 | 1.48 to 1.66 |
| **16 requests** | 2%, 6% | 28 | 1.16 to 1.22 | 1.25 to 1.30 |
| 12 | 6%, 13% | 25 | 1.23 to 1.32 | 1.37 to 1.41 |
| 8 | 18%, 22% | 23 | 1.28 to 1.40 | 1.40 to 1.52 |

A lower threshold improves the healthy cluster's p99 further, but not the p99 while re-mirroring (34 to
36 ms in all three), and it costs up to nine times the messages. On one ring, 8 raised the ratio to 1.48 to
1.70. The queue must also exceed 1.25 times the peer's mean (1 in the row for 16), or saturated stores
would exchange all their reads. And reads must take over 2 ms, which keeps the rule off on an SSD that serves
many requests in parallel.

That was not enough on a saturated real disk. In `bench/run --seconds 4 --disk-mib 64` on an 8-core
virtual machine, declining lowered the peak rate by 3, 1, 4 and 27% in four alternating pairs. The excess
over the peer must now also take 4 ms to drain at the device's rate. The pairs then gave +1, +1, +8 and
-24%. That machine's rate jumped by a third between some runs, which is the likely cause of the last figure in both sets.

With the final repair budget, switching only this rule off raises the ratio from 1.20 to 1.23 to 1.39
to 1.59, and while re-mirroring from 1.36 to 1.44 to 1.59 to 1.75. The measured maximum rose by about 1%, so
the experiments now offer that much more load.

## What remains on one ring

Of the requests that took over 45 ms after the kill, 71 to 90% were for the four segments of the two
neighbours (eight seeds). These can decline nothing, and they carry a whole segment's reads and two segments' writes in any
design. So the rule improves the p99 before the failure more than the p99 after it.

| change, cumulative | seeds | p99 before, ms | mean ratio | worst ratio | worst survivor, points |
|---|---|---|---|---|---|
| none | 9 | 33 | 1.44 | 1.54 | 3.9 |
| even spares and declined reads | 12 | 30 | 1.39 | 1.65 | 1.5 |
| **reads without a second replica count twice in the reported load** | 12 | 30 | 1.37 | 1.52 | 2.0 |
| the peer's mean times 0.8, not 1.25 (not kept) | 12 | 30 | 1.37 | 1.55 | 2.6 |
| the same with 1.75 (not kept) | 12 | 30 | 1.39 | 1.51 | 2.9 |

I expected much more from the weighting. A weight of 5 only moved the slow requests to the next
servers of the chain, whose reads can go almost nowhere but back (mean ratio 1.42 against 1.38, nine seeds).
Holding reads back so that commits pass them gave 1.36 against 1.39 in a queueing model with at most 8
reads at the device, and 1.81 with 4, so it was not built. One seed in twelve still exceeds 1.5.
With real processes two of six did (1.51 and 1.54), and one of them stalled for 114 ms after the kill.

## A wrong guess about the workload

With Zipf 0.8 on 2,048-block disks, one run showed a p99 of 21 times during re-mirroring. By
calculation the hottest block then takes 190 requests a second, and requests to one block are served
in order at about 6 ms each, so that block's queue is near saturation whatever the cluster does. The
experiments now use Zipf 0.6. Part of that figure was also a harness error, found later: a second load
generator read its disks back inside the measured window.
