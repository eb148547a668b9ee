# How much of a device repair may take

## Problem

Repair has three jobs with different needs: catching up under a seal while requests wait, a delta
after a short pause, and copying everything after an expulsion. The first version gave all three one
budget: 256 records at a time, whenever the device was idle or 20 ms had passed.

All figures are from `bench/server-death` and `bench/flapping` at 80% load, on devices limited to
700 or 1,000 blocks a second, one run each on 8-core virtual machines.

## Size

On such a device 256 scattered reads take a quarter of a second, which every request behind them
pays. A transfer is now sized by feedback to take one mean foreground latency.

## Long copies: the floor hardly matters, the size does

| longest wait, in latencies | transfer time, in latencies | idle capacity used | seconds | worst p99 over its value before the failure |
|---|---|---|---|---|
| 12 | 1 | 0.92, 0.88 | 20, 20 | 1.64, 1.73 |
| **30** | **1** | 0.93 | 21 | 1.56 |
| 30 | 0.5 | 0.45 | 42 | 1.56 |
| 30 | 0.3 | 0.18 | 70 | 1.41 |
| 100 | 0.5 | 0.18 | 49 | 1.51 |
| 100 | 0.25 | 0.23 | 68 | 1.65 |

Repairing three times more slowly buys almost nothing. The failure alone makes the ratio 1.2 to 1.45,
and during re-mirroring each write to an affected segment goes to three servers: the survivor, the
spare and the new home. Dropping the spare would remove that third write, but also the cover for the
expelled server if the survivor dies, so it stays. The target of 1.5 was missed; see
[re-mirroring](remirroring.md) for what followed.

## Short pauses

With a random server paused for 3 s every few seconds, the longest stall was 6.0 s. The plot showed
a straight line down from each peak, which is one segment being unavailable. A returning server
needs about 3 s to catch up at this load. If its neighbour pauses meanwhile, the returning server
must merge the spare's records under a seal, and that merge was queueing in the background budget.

| change, cumulative | longest stall in ms |
|---|---|
| one budget (48 servers, on a busy machine) | 6,035 |
| no budget under a seal | 739, 996 |
| silence detected after 230 ms, not 280 | 774, 3,159 |
| a delta does not wait for an idle device | 486, 682 |
| the same with transfers 2 and 4 times as long (not kept) | 546, 775, 813 |

The run with 3,159 ms fits a third failure: the spare paused before the delta had finished, and then
the survivor. Finishing deltas sooner shortens that window. A delta never waits for an idle
device, however long it is.

What remained was detection (230 ms) plus the merge, which rewrites several seconds of one neighbour's
writes on a device that is already 94% busy. Skipping blocks whose checksums agree would shorten it,
and was rejected: it would make correctness rest on a 32-bit comparison. [Short pauses](short-pauses.md)
continues from here.

## Saturated devices

The figures above predate this rule. Under a closed loop with hundreds of requests queued, every
transfer takes a whole foreground latency whatever its size, so the feedback shrank it to two
records, and `bench/run` never saw the killed server catch up. A transfer is now at least a quarter
of the mean foreground queue, and the longest wait is derived from a floor of 4% of the foreground
rate. At 80% load that is close to the former 30 latencies.

Two more causes showed in `bench/run` on real files. A commit outlasts the mean latency at any size,
because reads lower that mean, so the size still fell to its floor. And a rebalancing copy held the
device's one turn while it waited for an idle moment. Deltas now have their own permits, and the floor
counts the requests that complete during a transfer. A returning server then caught up in 3.8 to
4.7 s, against 7.0 to 7.4 s (four alternating runs each, `--seconds 2 --disk-mib 64`). One of seven
runs before this change did not finish within 60 s; its cause was not found.

The likeliest cause turned up later: on one loaded disk, a device that was bypassed as slow could stay
bypassed for ever (see [failure detection](failure-detection.md)). That run's logs were not kept, so
this is not proven. A delta that was interrupted also started again from its first block, and now
resumes. With both changes, eight runs on a 4-core virtual machine were healthy after 1.1 to 2.4 s.

## A stall that was not the product's

Every ten-minute run of random pauses showed a stall of 230 to 330 s, and every run of 200 s none.
The plot had all servers drop to zero load at once, and resume when the script asked for the report.
The script did not read the generator's standard error in between, and the pipe had filled.
