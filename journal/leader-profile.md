# What limits the leader at 30,000 disks

## Problem

[Batched changes](batched-failover.md) had been measured only on a loaded machine, and the next step seemed to be one command for
each server. On an idle machine the times were hardly better, so load was not the cause. One run of `e1b10317`, with two copies:

| | a server | a rack | with a paused leader | with a killed leader | cold start |
|---|---|---|---|---|---|
| served after | 0.31 s | 3.2 s | 1.8 s | 3.8 s | 35 s |
| goal | 0.1 s | 1 s | 1 s | 1 s | 15 s |

The leader's thread was saturated in every phase, and 38% busy without a fault.

## Profile

`perf` with call graphs, of the leader's thread in `1b06af46`, at top priority on a shared machine. One run; the shares are rounded, and omit small items.

| work | a server (0.33 s) | a rack (3.3 s) | a new leader (1.8 s) |
|---|---|---|---|
| sending and receiving: kernel and TLS records | 36% | 16% | 28% |
| heartbeats, reports of suspects, registrations | 11% | 16% | 17% |
| `status` and the other administration requests | 16% | 8% | 12% |
| marking and planning segments | 9% | 28% | 8% |
| of that, choosing spares, which is serial | 3% | 17% | 1% |
| applying configs | 2% | 9% | |
| encoding views | 5% | 5% | 6% |

Work for each segment is a sixth of a server's failover, and under half of a rack's. **So a command for each server would meet
neither goal by itself:** every affected gateway still reports the failure and has to be told, and a message costs that thread
tens of microseconds. It was not built, and the protocol and its model are unchanged.

## Defects that the profile showed

| defect | effect | change |
|---|---|---|
| The daemon never started its handshake workers, and [members starved in the queue](bugs/members-starve-in-handshake-queue.md). | Connecting all nodes took 20 s on the idle machine. | With the next row: 9 s, on the shared machine. They were not measured separately. |
| The benchmark's threads shared one OpenSSL library context. | A third of the emulation's CPU time in that phase was in its locks. | A context for each thread. |
| A leader allowed its followers no time for their snapshots, which all take at the same slot. | With 100,000 disks on a loaded machine, 4 of 6 unplanned elections began with a leader that stepped down. | It waits 48 ms longer for each MB of state. |
| Backups were serialized on one thread, with a copy of each disk's record. | The other two came about 12 s into a term, just after its first backup was due. | They use all threads, and copy no record. |
| `PlaceDisk` read every disk. | 70% of the time to create 30,000 disks. | It reads only the disks of one ring template. |

## Two changes for speed

1. **Socket workers.** Beyond the first 256 descriptors, a metadata server moves each accepted connection to one of three threads after its handshake.
2. **Array tables.** `IdMap` keeps the entries of 16 consecutive stores or disks in one array. A heartbeat made about 15 hash lookups for each of its
   12 stores, and `status` walked trees of all disks.

One run of each, at top priority on a shared machine; seconds until served:

| | a server | a rack | with a paused leader | with a killed leader | cold start |
|---|---|---|---|---|---|
| only the fixes above | 0.38, 0.30, 0.36 | 3.4 | 2.0 | 1.8 | not run |
| both changes | 0.14, 0.10, 0.16 | 1.7 | 1.8 | 3.4 | 23 |

In the run of 3.4 s, the next leader had started 8 s earlier. Nodes connect to a follower only every 10 to 20 s, so most had yet to make a handshake with it.

The leader's thread is still saturated. Of a rack's 1.8 s, planning now takes 0.74 s (0.37 s for spares), applying 0.24 s, and heartbeats and reports 0.19 s.
A command for each server could now save about two thirds of that time.

On the idle machine, one run of each with two copies. **Every time still misses its goal,** except a server's with three copies in two of three trials;
[the manual](../docs/scale.md#the-leader-on-one-machine) has those.

| | a server | a rack | with a paused leader | with a killed leader | cold start |
|---|---|---|---|---|---|
| 0.5.0, stopped after 35 s | 0.23, 0.22, 0.15 | | | | |
| array tables alone | 0.15, 0.16, 0.15 | 1.76 | | | |
| with socket workers | 0.13, 0.12, 0.12 | 1.50 | 1.34 | 1.31 | 16.7 |

## 100,000 disks

[Three runs](../docs/scale.md#the-leader-on-one-machine) on a shared machine had no unplanned election. With 3.3 times the disks, a server took 2.2 times as long as with 30,000,
and a rack 4.3 to 5.9 times. Before the two changes, a server took 1.6 s on a loaded machine.

The rack is not linear because periodic work grows with the state too, and leaves less of the thread for the failover. A profile of 3 s late in one run:

| work | share of the thread | why it repeats |
|---|---|---|
| `UpdateReservations` | 15% | Every 3 s, for each spare that has been chosen so far. |
| `CountInheritedReads` | 10% | It scans the failed stores' segments again every 2 s. |
| disk usages in heartbeats | 9% | One entry for each disk of each device. |

## The goals and the attempts at each

The attempts are **A**, [batches on a thread pool](batched-failover.md); **B**, array tables; and **C**, socket workers. Figures are for 30,000 disks on the idle machine.

| goal | limit measured | attempts |
|---|---|---|
| a server: 100 ms | 116 to 128 ms; with three copies 96 to 105 ms | A 0.31 s, B 0.15 s, C |
| a rack: 1 s | 1.5 s, with two or three copies | A 3.2 s, B 1.8 s, C |
| a server with the leader: 1 s | 1.3 s; three copies were not measured | A 1.8 and 3.8 s; B with C |
| cold start: 15 s | 17 s; with three copies 19 s | A 35 s; B with C, and the handshake workers |
| a rack's return: 1 s, no storm | No segment is unserved, and there is no election. Its changes take 11 s. | None was aimed at that time. |
| no unplanned election | met on the idle machine | [On saturated machines](bugs/election-storm.md) a few remain. |
| administration within 1 s | 0.7 s, but 2.1 s during a change of leader, and longer in a cold start | A counts segments on all threads, and B shortens `status`. Nothing was aimed at the two exceptions. |
| 100,000 disks, at linear cost | They work. A rack's cost is not linear. | `PlaceDisk` no longer reads every disk, and backups use all threads. Nothing was aimed at the periodic work. |

## Not tried

1. Rank the candidates for spares on all threads, and only count them serially.
2. Let a restarted follower get its connections at once.
3. Take snapshots without stopping the loop, so that followers need not wait longer for a paused leader.
4. A new leader should not scan every segment three times, nor encode the views of unchanged disks.
5. Postpone the periodic work on reservations and disk usages while a failover is queued, and count inherited reads once for each failure.
