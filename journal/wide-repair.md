# Repairing 40 TB in an hour

## Problem

A lost server of 40 TB is to have all its copies again within an hour, at 80% load, with the worst disk's p99 within twice its usual value.
On the [scale model](../docs/repair.md), 0.5.0 needed five hours. **The goal is met idle, and missed under load: about 75 minutes.**
Rates below are multiplied by the model's factor.

## Roofline

After the wait of 2 minutes, the copy needs 11.5 GB/s.

| stage | limit | needed |
|---|---|---|
| targets: 14 positions, so 168 devices | 84 GB/s idle | 14% of each device, and 0.8 GB/s into each server |
| sources: up to 336 devices, twice as many with three copies | 168 GB/s idle | 7% of each |
| one slot of an 8 TiB disk, 550 GB to one device | | 32% of that device |
| the leader: about 2,000 segments, two configs each | | negligible |

A serial device's commit cycle lasts 1 / (1 − ρ) blocks. Among 48 servers, repair adds 8% to the mean device and the lost server 2%, so ρ rises
from 0.8 to 0.9 even with perfect read shifting. That doubles the cycle: at this size the two goals meet at the limit. Larger clusters
have more devices to take over reads, which I have not measured.

## Width

`planner_simulation --disks-per-server 30 --device-bytes 2304000000000 --servers 400`. Each row adds one change. The figures are the
MB/s that the busiest device needs, as the mean of 50 deaths. Commit `e869814` has every variant of this entry behind environment variables.

| planner | source | target | any device | copy sets | yearly risk |
|---|---|---|---|---|---|
| 0.5.0 | 136 | 152 | 172 | 4,644 | 19% |
| a position goes evenly to its target's devices, not to the emptiest | 125 | 116 | 137 | 4,634 | 19% |
| a target is no source, and gets one position | 127 | 109 | 132 | 4,616 | 19% |
| a new disk prefers devices with little of its position (kept, see below) | 106 | 112 | 120 | 4,621 | 18% |
| each lost position is split between two targets (rejected) | 131 | 115 | 141 | 5,918 | 24% |

I expected twice the targets to help. The sources are as busy as the targets by then, and the split templates never merge, so the
positions become uneven and the copy sets grow by 28%. Independent random rings would be ten times as wide, at a yearly risk of 93% instead of 40% on 1,008 servers.

The fourth row had a weight of 4. That moved 1.09% of the data while a new cluster filled, over the bound of 1%, so the weight is 0.9.

## The share of a busy device

48 servers, factor 1,000, 252 disks unless stated, one run each on a shared machine. `gate` is the queue behind which a transfer starts, and `size` its
blocks, both as multiples of the usual queue. `share` caps the blocks per client request.

| variant | GB/s | worst p99 ratio |
|---|---|---|
| 0.5.0 | 2.3 | 1.9, from a p99 of 3.6 s |
| the tests of slow devices rotate over the peers' devices | 3.7 | 1.35 of the later baselines of 0.31 s |
| gate 0.8, size 1.5, share 0.35; the planner changes, overlapped fetches, three copies a target | 11.0 | 2.6 |
| gate 0.8, size 1 | 8.6 | 2.0 |
| gate 1.2, size 0.6 | 8.7 | 2.2 |
| gate 2, size 0.6, share 0.2: nearly a fixed rate | 9.6 | 2.1 |
| gate 1, size 1, share 0.3, two copies a target | 9.1 | 2.0 |
| gate 1.5, size 1, share 0.3, one copy | 9.0 | 2.1 |
| gate 1.25, size 1, share 0.3, two copies (kept), 1,008 disks | 11.8, 9.1 | 4.6, 5.7 with a metadata scrub; outside it, the median disk had 1.5 to 2.1 after the first 4 s |
| the same with size 1.25 | 12.7 | 3.2 with a scrub; median 2.0 to 2.4 |

All lie near one curve, as the roofline predicts. A second attempt made targets report 1.5 times their load, so that reads leave them sooner.
At factor 2,000 it gave 11.4 instead of 11.0 GB/s, and a median p99 of 1.02 instead of 0.96 s, and was dropped.

The earlier gate relative to the mean queue [fed on itself](remirroring.md). This one uses the mean from before the repair, which can only fall
during it. Small clusters pay for it. On 16 servers of one device, a repair takes 13 s instead of 25, and the worst p99 is 122 to 132 ms
instead of 96, from 66 (gates of 1 and 1.5).

## Wrong guesses and invalid runs

- I blamed the first baseline of 3.5 s on hot blocks. Every comparison of a suspect device used the *first* device of three peers, which overloaded
  those, so that gateways reported them, which caused more comparisons.
- I took a spike after one minute for noise. It is the metadata scrub, whose reads of 256 KiB take 0.5 s in the model, on all devices at once.
- Three models side by side saturated a machine of 32 cores, at load averages of 74 to 190. Factor 250 has no other runs under load, so
  their latencies show only that backlog. Factor 1,000 gave 5.2, 5.9 and 6.7 GB/s there with two copies, and 10.2, 6.4 and 7.6 with three, at p99 ratios of 1.6 to 12.
  Two more such runs on another overloaded machine gave 6.6 and 10.3. All eight also had fuller devices, but three more with emptier ones gave 7.3, 9.9 and 6.7.
  One run at a high priority gave 9.1 GB/s, with the worst p99 at 1.6 times its usual value.

Without client load, 0.5.0 gave 21, 27, 22 and 19 GB/s at factor 1,000, and 24, 25, 25 and 26 at factor 250. On 1,008 servers, its placement rules
needed 194 MB/s of the busiest device with two copies, and 198 with three.

## An idle machine

One run each, with two copies and 504 disks: 9.6 GB/s at factor 1,000 with a worst p99 ratio of 2.2, and 8.7 GB/s at factor 250 with 1.4.
The repair at factor 250 lasts 5 s, so its unscaled start counts. Factor 2,000 on a loaded machine gave 12.4 GB/s; its worst p99 was 1.8 s before the fault, so its ratio of 0.84 means nothing.
Saturated processors had given 10.0 to 12.8 GB/s at factor 250, 9.8 to 16.7 with three copies, and 3.9 to 4.1 for 0.5.0.

## Real files

Idle repair reached 18 to 43% of `dd` on a saturated machine, as did 0.5.0. On an idle one it copies 362 to 652 MiB/s, which is 42 to 61% wherever `dd` exceeds 600 MiB/s. The goal is 70%.

The limit is the three servers' threads. They spend 3 to 4 ms on each MiB, and are busy for about two thirds of a run; the first bytes are reported after 0.5 to 0.9 s.
The profile is flat: 21% submits io_uring operations, 17% is `memmove`, 16% sends on TCP and 7% is AES. Each attempt changed one constant, in three runs of 400 MiB on a loaded machine:

| variant | seconds | CPU seconds of the three servers |
|---|---|---|
| unchanged | 1.29, 1.04, 1.08 | 0.85, 0.79, 0.81 |
| transfers of one stripe, which use pooled buffers (`kMaxIdleTransferSize` 64) | 1.18, 1.33, 0.80 | 0.78, 0.91, 0.74 |
| an idle window of 32 MiB (`kMaxIdleRecordCount` 8,192) | 1.20, 0.73, 0.84 | 0.87, 0.70, 0.76 |
| a device with a few requests counts as idle (`kNegligibleLoad` 0.5) | 1.10, 0.94, 0.98 | 0.87, 0.75, 0.79 |

The differences are within those of the start. All three together gave 630 instead of 635 MiB/s on the idle machine, with 17% more CPU time, so none was kept.
Not tried: a data frame for repair in place of a Protocol Buffers message, which would remove three copies in memory, and planning at once after a removal.
