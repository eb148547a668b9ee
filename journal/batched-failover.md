# Failover in batches, on several threads

## Problem

The leader spent 60 to 90 µs on each changed segment, on one thread. With 30,000 disks on 1,000 servers, a rack has
77,000 segments, or 115,000 with three copies, and a cold start 960,000. The goals were 100 ms for a server, 1 s for a rack
or a server with the leader, 15 s for a cold start, and no unplanned election.

**None of the three times was reached.** [The runs](../docs/scale.md#the-leader-on-one-machine) shared 32 cores with
other work, at load averages of 45 to 157. They bound the times from above, and do not show the limit of an idle machine.

## Options

| option | result |
|---|---|
| One command for each server, from which gateways and servers derive configs. | Not built. It is the only option whose cost follows the servers. A gateway hands signed views to servers, so a derived view needs a chain of signatures, and the spare depends on space that only the leader knows. |
| One such command, from which the state machine derives them. | Not built. The rules would run on the one thread of every member, and could never change without changing the replay of old logs. |
| No change of an idle segment until it is used. | Not built. Stuck segments already go first, and an unchanged one could not serve without the metadata servers. |
| The same protocol, in batches on a thread pool. | Chosen. Commands and calls follow the batches and the nodes, but CPU time still follows the segments. |

The pool is fork-join: the leader's thread waits for it, so the rules read the state without locks, and the simulator runs the
same code without workers. ThreadSanitizer found no race in a run of 80 servers and 400 disks through a kill, a rack and a cold start.
The cost is that a preempted worker stops the leader.

`spec/readmission.pml` lets restarted replicas report one at a time. Readmitting them at their registration, or without a late
report, each returns old data. A batch still seals the owner, which alone reveals equal old images of all replicas.

## Attempts

One run each, with two copies. The steps in one row were not measured separately.

| build | a rack, served after | elections | cold start |
|---|---|---|---|
| before | not within 70 s | 22 | 92 s |
| 1. Rules, commands, views, snapshots, counts and TLS handshakes on 8 threads; batches of 1,024 | not within 40 s | 39 | not reached |
| 2. No scan of the failed rack for each report; batches up to 4,096 | 12.8 s | 3 | 62% of the segments in 41 s |
| 3. Followers wait 12 ms longer for each MB of state; a hash index in `SegmentSet` | 4.9 s | 0 | 35.5 s |
| 4. Rarer updates of reservations, and a reused batch buffer; at twice the machine load | 5.9 s | 0 | 58 s |

Parallel decoding, with appending to the stores' sets, shortened the start of a metadata server from 2.2 s to about 1 s.

## Wrong guesses

- The cost of a segment was not the first limit. After 1 s, gateways' reports become persistent, and `IsGatewayIsolated` then
  passed all 480 stores of the failed rack for each one. That filled the thread, and each new leader met the same reports.
- A batch in each loop iteration is slow when heartbeats and `status` make an iteration last 100 ms.
- Batches of 1,024 in a cluster of four servers delayed the stuck segments, so the size follows the number of servers.
- An unplanned election sustains itself: the deposed leader closes 2,600 sessions, and every node makes a new handshake.

## What remains

The leader's thread used 4.6 s for a rack and 32 s for a cold start, or 59 and 33 µs for each segment, including its heartbeats
and the benchmark's `status` calls. The profile is still flat.

| share of that thread | rack | cold start |
|---|---|---|
| kernel, mostly for messages | 22% | 28% |
| OpenSSL | under 1% | 6% |
| allocator | 4% | 5% |
| steps of `std::map` scans | 4% | 4% |
| the largest function of petal | 7%, `UpdateReservations`, which now runs less often | 2% |

The next steps are to move the sessions' sockets and heartbeats off that thread, and then the first option.
`PlaceDisk` reads every disk, so creating *n* disks takes time by *n*².
