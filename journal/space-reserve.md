# Data-block space: a reserve for one server

## Problem

Version 0.3.0 had only limits per device: no spare past 85%, no new data past 90%. Three faults followed.

- On 4 servers at 78%, a server died and a guest overwrote its disk. An overwrite cannot be refused, but on a
  spare it needs new space, so devices reached 98% and other disks got `ENOSPC`.
- The planner counted spares' bytes as data, found no target under 85%, and re-mirroring never started. Where it
  did start, a copy waited for the space of a spare that only another waiting copy would free.
- A long `WRITE_ZEROES` with `NO_HOLE` zeroed its range first, to be atomic for snapshots, and then failed to
  allocate it.

## Where the limit is enforced

From three servers up, the data must fit in 90% of all servers but the largest.

| option | result |
|---|---|
| The leader tells everybody "the cluster is full". | Not built: a 64 MiB device fills within one heartbeat. |
| A fixed share for each device, such as 67.5% of 4. | Not built: an expelled server that returns, or a third that joins two, lowers the share below the others' fill, and guests pause until rebalancing ends. |
| Shares that emptier devices lend to fuller ones, from reports every 500 ms. | The reports have different ages, so a fast writer got 103% of the usable capacity on 4 real servers. |
| The same, and a store reports after each 1/128 of its capacity, with the shares cached for 100 ms. | Worse: 109 to 141%. Each report got the cached loan again. |
| The same, recomputed after a change of 0.1% (kept). | At most 100% in the simulator, on 3 to 16 servers. |

A store must not count spares against its share, but does not know the homes. Counting only `current` replicas
fails once a spare has copied everything and is promoted. Configs only ever append, so the first two entries are
the segment's two copies, and the rest are extra. That needs no new field.

## Wrong guesses about evacuation

I assumed that if the bytes fit, the slots would. The seeds and the scenarios on 3 to 16 servers found otherwise.

- From three servers to two, the rings are recolored and the two exchange slots. The planner counted what each
  received, and not what it gave away.
- Among four servers, a failed position between two different neighbors has one legal target, which can be full.
  Another server now takes it and passes one of its own positions on. The black-box check still found a stuck slot
  on five servers. Random clusters then showed rings in which two servers alternate, and must all shift by one.
- Sizes are means over a disk's segments, and change. A device that was given too much now sheds to any server.
  Five of 34,000 seeds still hung. In four, that device held every second position, so it needed the exchange too. In one,
  the block store refused a new replica past 90%, below the planner's 97%.
- One disk of 32 slots that fills 16 servers has slots of 42% of a device, and no device has room for a third. The
  usable capacity now leaves one slot of slack on each device. The mean slot was too small a measure when
  sizes were mixed, and the largest alone would let one disk halve a large cluster, so the slack is at most the bytes in such
  slots. With 200 GB disks on 4 TB devices that is
  0.3%, within the 7% between the limits for writes and for evacuation, and costs nothing.

Making each spare the future home would need no double space. It would tie the choice of spares, which must take
microseconds and prefers connected servers, to the planner. Pacing the copies was enough: in 1,400 seeds, 81 full
clusters lost a server and re-mirrored.

## A write that no replica can store

It used to wait, and so did the trims behind it. Credits per gateway would make that rarer but not impossible: a
credit must expire, and a write that was sent can arrive at any later time. Replacing the write by an empty one
under the same version is unsafe, because a bypassed replica may hold the original. A new generation already rules
out both, so the owner releases the disk, regains it, and checks the write again. The cost is that this one kind of
`ENOSPC` can follow a partial write.

My first condition was that every current replica refuses the oldest write. It hung when each of two replicas
had accepted a different gateway's last stripe: one refused write N, and the other N + 1.
