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
