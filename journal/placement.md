# Placement: shared ring templates, moved one position at a time

## Problem

A placement has to be balanced to 10%, move at most 1.1 times the minimum when servers join, separate
racks, and keep the scatter width at 32, on servers of different sizes. The planner keeps no state
between calls, and runs on the leader's event loop.

All figures are from `planner_simulation`, on a 32-core AMD EPYC that other jobs were using.

## Templates against the two simple layouts

At 1,008 servers, under the model in `docs/placement.md`:

| layout | rebuild | yearly risk | fatal server pairs |
|---|---|---|---|
| templates | 19 min | 27% | 2.2% |
| one global ring | 170 min | 16% | 0.2% |
| independent random rings | 4 min | 97% | 55% |

Templates do not have the lowest risk: the global ring does. Width times rebuild time is about constant,
and the 10 minutes before a rebuild starts are paid once for each neighbor. Templates rebuild 9 times
faster than the global ring for 1.7 times its risk, and a loss is 11 times smaller.

## The first version moved 1.17 times the minimum

It moved the position with the best gain between the most and the least loaded server, and balanced
devices to 20%. My guess was that moves between devices were the whole excess. With them switched off the
ratio was still 1.09. The rest came from old servers: a join lowers the mean by 8%, which puts many of them
over the tolerance, and while the new servers were busy copying they shed to other old servers.

Each change alone, seed 1, from 240 to 408 servers:

| change | worst join / minimum | all moves / minimum | worst device | final width, min / mean |
|---|---|---|---|---|
| first version | 1.167 | 1.099 | 26% | 12 / 21.8 |
| no moves between devices (rejected) | 1.090 | 1.058 | 77% | 12 / 21.7 |
| device tolerance 25% (rejected) | 1.134 | 1.080 | 32% | 12 / 21.8 |
| A: device moves stop at 10%, not 5% | 1.159 | 1.095 | 26% | 12 / 21.9 |
| B: gain × 0.1 if the departure unbalances a device | 1.089 | 1.065 | 27% | 12 / 21.6 |
| the same with × 0.5 | 1.087 | 1.061 | 26% | 10 / 21.4 |
| C: gain × 0.6 for each neighbor that the source loses | 1.109 | 1.097 | 26% | 15 / 23.3 |
| D: split at 1.5 times the intended load, not 2 | 1.167 | 1.087 | 26% | 12 / 22.3 |

Combinations, worst of seeds 1 to 3. E: overloaded servers wait while any server is underloaded.

| changes | worst join / minimum | all moves / minimum |
|---|---|---|
| E | 1.106 | 1.065 |
| A, B, C, D | 1.063 | 1.050 |
| B, E | 0.986 | 1.024 |
| A, B, C, D, E (kept) | 0.978 | 1.017 |
| the same with C at × 0.3 | 0.987 | 1.024 |

C is there for the width. After a split, a server has the same neighbors twice, and giving up one of those
positions costs it none of them.

## Racks against scatter width

Random event sequences on 3 to 52 servers found widths above 32, in two kinds of cluster.

- Two racks, one of them tiny. Racks came first, so its server had to be adjacent to every other. With two
  racks the width now comes first.
- Three racks such as 25, 24 and 1 servers, with odd rings: 21 of 2,000 seeds, with widths up to 38. An odd
  ring needs the third rack once, and the greedy construction left that to the last position, between two
  fixed neighbors. The construction now starts again from that server. 0 of 2,000 seeds remain; the unit
  test runs 100.

## Time per call

Every call builds a dense model from the input. The alternative, an incremental model, would have to follow
every direct edit of the input, and was not built.

| problem | change | before | after |
|---|---|---|---|
| walking `std::map` nodes missed the cache | B-trees for stores and their slot counts | `PlaceDisk` 1.32 ms | 0.36 ms |
| evacuating 40 servers of a cluster with full devices bisected every position | 128 bisections per call | 425 ms | 29 ms |

The first row is the mean over the whole growth. The machine's load varied between runs by enough to double a
time, so only differences of this size mean anything.

On 1,000 servers, the slowest calls found were 43 ms for a rebalancing step with 60% of the servers in one of
three racks, 35 ms for a step with full devices everywhere, and 43 ms to evacuate 40 servers. The goal was 30 ms.

## A failed device moved twice

Its slots went to its siblings, which put the server above its share, and rebalancing then passed about
as much on to other servers. A position lies on all devices of a server, so moving positions first
cannot empty one device. Bytes moved over the failed device's bytes, four failures in turn, each replaced:

| servers × devices | before | after | templates added |
|---|---|---|---|
| 16 × 2 | 1.94 to 1.97 | 1.00 | 4 |
| 16 × 12 | 1.38 to 1.73 | 1.00 | 0 |
| 60 × 4 | 1.79 to 1.91 | 1.00 three times, then 1.33 | 27 |
| 240 × 4 | 1.84 to 1.88 | 1.00 | 55 |
| 240 × 12 | 1.73 to 1.88 | 1.00 | 0 |

1. **Send the slots straight to other servers.** That splits nearly every template of the server, about
   14 for each failed device, and templates are never merged.
2. **Let the server keep the failed device's share** until a replacement takes it back. That is free,
   but with two devices it doubles the load of one.

Servers with eight or more devices use 2, and stand up to 15% above the mean meanwhile. Smaller ones use 1,
until there are twice the intended templates; the 1.33 is that limit. After 34 such failures, clusters of 60 and
240 servers still grew by 120 within 7% and a width of 32.

The leader used to forget a removed device once it was empty, which ended the allowance and started the
second move. It now keeps the record while the server needs it.

## New disks moved data

A check of 0.3.0 saw 92 to 120 replicas a server for 20 equal disks on 12 servers, and 8% of a new cluster of 240
move. I guessed that `PlaceDisk` was uneven. With exact reports it was within one slot, and three real runs gave 104
to 108. I found two other causes.

- `PlaceDisk` used each device's last report. Reports have different ages, so it corrected differences that did
  not exist. It now sums the sizes of the slots.
- Rebalancing followed disks that filled one after another, and moved data towards devices whose turn had not come.

Data moved while empty disks fill a cluster to 40% in random order, with seven rounds of rebalancing:

| servers × devices, disks | before | ignoring bytes while sizes change, unless slot counts agree |
|---|---|---|
| 12 × 4, 20 | 3.9% | 0 |
| 240 × 1, 240 | 10.6% | 0 |
| 240 × 12, 3,000 | 5.9% | 0 |

Unequal disks leave a real imbalance, mostly between the devices of a server. With log-normal sizes on 240 × 12:

| tolerance of a device under 70% full that has its share of slots | moved | worst device while growing |
|---|---|---|
| 20%, as for others | 3.7% | 26% |
| 50% (kept) | 0.8% | 54% |
| none | 0.6% | 67% |

## A hot slot returned to its cooled device

The planner knew only each device's utilization. The hot slot made its next device hot, which shed it to the
cooled one, since that had the least data. Barring the cooled device for a time would only send the slot around the
others. Stores now sample every 17th request and report their busy segments. A busy slot moves only where it does not
make the device hot. If it saturates any device, it stays and the other slots leave.

## Not solved

- Without state there is no hysteresis between steps. An added device can stop 20% short of its siblings.
- A few servers end with a width of only 9 to 11.
