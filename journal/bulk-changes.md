# Changing tens of thousands of segments at once

## Problem

A failure cost the leader work for each segment, in no useful order. The targets were 200 ms for a kill
with 3,000 disks on 4 servers, 0.5 s for a rack, and 15 s for a cold start of 1,000 servers.
**Only the first is met.** docs/scale.md has the final comparison.

## 3,000 disks

Each row adds to the one above, and is one run of `bench/many-disks` on a 32-core machine with a load
average of 40 to 60. The first two rows are `-O1` builds. Only the large steps are significant, and changes
in one row were not measured apart.

| change | stall without a fault | at the kill | at the return |
|---|---|---|---|
| planned bypass; stuck segments first; pacing by gateways | | servers were declared down again and again | not healthy after 150 s |
| pacing by servers too; no scan of all replicas in each heartbeat and request (40% of a server's time) | 546 ms | 599 ms | 188 ms |
| lease renewals spread over their period; reservations not recomputed in each heartbeat (38% of the leader's time) | 31 ms | 571 ms | 67 ms |
| gateways with many disks take turns | 26 ms | 124 ms | 53 ms |

The whole failover still takes about 2 s. The stall is short because it no longer depends on that.
Wrong guess: that grouping by owner is always best. The last of three gateways then got no views, so it
named its stuck segments only with its periodic heartbeat, 500 ms later.

In the last run, healthy servers were still bypassed as slow four times, each for under a second.

## A rack and a cold start

| change | reason |
|---|---|
| no proposal and no seal for a bypass | |
| a failover in the order of owners, and servers' views deferred | one message for each gateway |
| a disk's record only for a server that gains or loses a replica | |
| one seal request for each server and each owner | a cold start had sent about one for each replica and segment |
| `status` pauses longer during a backlog | it took 12% of a cold start, and then 3% |

Together they moved the median rack loss at 240 servers from 1.7 to 1.5 s. At 1,000 servers the rack and
the cold start were faster in two of three pairs of runs, with about equal medians. In all three pairs,
whichever version ran second was faster, so **no gain is established.** Other work of the same
release added to the leader's cost: space reservations, write limits and problems. The kill of one server
among 1,000 went from 0.10 to 0.31 s, and we did not find out why.

Wrong guess: that the seal was most of the cost. The profile is as flat as before, at 60 to 90 µs a segment.
For a rack at 240 servers:

| work | share |
|---|---|
| examining, of which choosing the spare | 23%, 14% |
| applying the command | 13% |
| building and sending views | 13% |
| heartbeats and `status` | 9% |
| the kernel, the allocator and the rest | 42% |

Nearly every step misses the cache, in about ten tables for each store. An index by array instead of by
hash was not built, because it would save one miss of several. What remains is the design that was not
built: one command that names the server, applied to a run of segments, with compact signed lists.

A cold start spends about its first third on TLS handshakes and complete maps, before any seal, so 15 s
also needs handshakes outside the leader's thread.
