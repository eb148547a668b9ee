# Latency during re-mirroring

## Problem

At 80% load on 16 servers, the worst disk's p99 during re-mirroring was 1.6 to 2.1 times its value
before the failure. The target is 1.5, while repair uses 70% of the idle capacity.

All figures are from `bench/server-death --device-iops 1000 --scenario kill` on virtual machines.

## Why 80% load is 94% busy

The method is right. Each commit writes one block besides its data. In the closed loop that measures
the maximum, commits are large and data takes 95% of the device. At 80% of that, data takes 76%, and
the device starts the next commit as soon as one ends, so smaller commits fill most of the rest.

That gives a model. With data taking a share ρ of the device, a commit cycle lasts 1 / (1 − ρ) block
times, and latency follows the cycle. Any added work counts, whenever it is scheduled.

| state | ρ | predicted ratio | measured p99 ratio |
|---|---|---|---|
| before | 0.756 | | |
| one of 16 servers dead | 0.806 | 1.26 | 1.31 |
| plus a third copy of an eighth of the writes, plus 3% of repair | 0.865 | 1.8 | 1.84 |

So 1.5 allows 3% of the device for repair and third copies together, and the third copies took that
by themselves.

## A flaw in the measurement

A second load generator wrote its disks without a rate limit while the measured load ran. That stalled
it for 3 s, and in some runs the backlog reached the window before the failure. Those were the runs
that had been counted apart. Three experiments on one machine at once also disturb each other.

## Options for the third copy

1. **Drop the spare when the new home joins.** P7 would hold, but the writes since the failure would
   lose their second copy, and the expelled server could no longer be merged if the survivor died.
   Rejected. As a temporary patch it gave 1.65 with repair at 4% of the device.
2. **Make the spare the new home.** Not built. A spare is chosen per segment within milliseconds, and a
   home per template position under rack and scatter rules. The spare also stops covering when it
   starts to copy.
3. **Let the new home skip writes beyond its copy cursor.** Not built: it breaks the rule that a
   replica has applied every write of its run, on which replays and merges rest.
4. **Let a loaded device copy one segment at a time.** The device's budget is the bottleneck, so
   parallel copies finish no sooner, while each one adds third copies from its start. Chosen. It changes
   no protocol rule.

With one copy per target, the waits at the source and at the target came one after the other. The
wait is now counted from the device's previous transfer.

| copies per device | floor | other | idle capacity used | p99 ratio |
|---|---|---|---|---|
| all | 4% | the former design | 0.97 | 1.84 |
| all | 2% | half-size transfers at lulls | 0.24 to 0.58 | 1.53 to 2.24 |
| 2 | 2% | the same | 0.56 to 0.60 | 1.10 to 1.41 |
| 1 | 2.5% | the same | 0.54 to 0.60 | 1.32 to 1.47 |
| 2 | 4% | | 0.62 to 0.75 | 1.40 to 1.64 |
| 1 | 4% | | 0.49 to 0.72 | 1.22 to 1.52 |
| **1** | **5%** | | 0.50 to 0.74 | 1.22 to 1.49 |
| 1 | 6.5% | | 0.64 to 0.69 | 1.34 to 1.59 |
| 1 | 8% | | 0.74 to 0.85 | 1.53 to 1.58 |

The first row is one run, and the others three to six. Starting transfers at lulls was a wrong guess:
as the model says, the timing of added work hardly matters. The two targets meet on this curve at
about 0.7 and 1.5, so 16 servers cannot pass both with a margin. The floor of 5% favours latency.

## A placement bug behind the time to two copies

On 32 servers re-mirroring took 73 to 90 s, against 25 s on 16. A listing of the degraded segments
showed that two sources and one target had 38 of the 68. Every ring of 32 slots covers all 32 servers,
so all templates were equally dense, and each new disk went to the first: 17 of 32 disks shared it. Ties
now go to the template with the fewest disks, and the same runs take 15 to 18 s. The longest stall under
random pauses on 48 servers was 516 to 630 ms before this change, and 392 to 436 ms after it.

## Twice the rate

On 32 servers re-mirroring used 30 to 57% of the idle time. I blamed the 16 targets, and the first plan
was to split templates so that all 31 survivors receive data. It was not built: templates are never
merged, so each death would add 14 of them, and raise the scatter width for good.

The budget was the larger cause. A device that is 95% busy is seldom empty, so a transfer waited long
at the source and again at the target, or was forced into a burst by its deadline. It then carried only
about 4 blocks beside its commit block. The verdict above, that timing hardly matters, was wrong. It came
from runs in which third copies hid the effect.

These figures are from the simulation of [read shifting](read-shifting.md), three seeds, each with one
rule removed from the final design.

| design | 16 servers, skewed: seconds | p99 ratio | 32 servers: seconds | p99 ratio | idle time used |
|---|---|---|---|---|---|
| the former one, at 1% less load | 26.9 to 28.1 | 1.51 to 1.62 | 12.6 to 13.5 | 1.20 to 1.22 | 0.58 to 0.61 |
| **final** | 16.7 to 16.9 | 1.36 to 1.44 | 6.2 to 6.6 | 1.13 to 1.15 | 1.33 to 1.47 |
| without the start behind at most 3 requests | 29.3 to 29.9 | 1.34 to 1.36 | 12.0 to 12.9 | 1.12 to 1.14 | 0.71 to 0.74 |
| without the minimum of 6 blocks | 21.1 to 22.7 | 1.29 to 1.34 | 10.2 to 11.0 | 1.09 to 1.10 | 0.82 to 0.89 |
| without early transfers postponing the deadline | 15.9 to 16.7 | 1.43 to 1.47 | 6.2 to 6.6 | 1.13 to 1.18 | 1.37 to 1.47 |
| without declined reads | 16.7 to 17.3 | 1.59 to 1.75 | 6.2 to 7.4 | 1.20 to 1.24 | 1.18 to 1.43 |

The targets can take more than their own idle time, because their reads shift to the other servers.

Other options, two seeds each:

| option | 16 servers, skewed: seconds | p99 ratio | 32 servers: seconds | p99 ratio |
|---|---|---|---|---|
| a floor of 12%, and none of the first three rules | 18.9, 19.3 | 1.45, 1.51 | 9.4, 10.0 | 1.14, 1.17 |
| start below half the mean queue; 6 blocks; two copies a target | 9.2, 9.4 | 1.89, 1.91 | 4.4, 4.6 | 1.31, 1.34 |
| start below the mean queue; two copies a target | 6.2, 6.8 | 5.5, 8.9 | 3.4, 3.4 | 1.76, 1.77 |
| start behind 3 requests; 8 blocks | 13.1, 13.3 | 1.56, 1.66 | 5.0, 5.4 | 1.28, 1.35 |

A threshold relative to the mean queue feeds on itself, since repair lengthens that queue. A fixed one is
reached less often as the load rises, so the busier cluster gets the slower repair. Two copies a target
gained no more than the larger transfers did, and add third copies. Rebalancing and scrubbing still wait
for an idle device.

With real processes, two copies now take 6.7 to 10.1 s on 32 servers (14 to 18 before) and 14 to 18 s on 16 (25
to 30). Skewed load on 16 servers gave ratios of 1.30 to 1.46, and 1.53 in one run of six. Dropping the
minimum of 6 blocks would buy about 0.08 of margin there, and make the copy 60% longer on 32 servers.
