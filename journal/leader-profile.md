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

A run with 100,000 disks had not finished building its state and connecting when it was stopped after 85 s. So linear cost is not shown, and
the two fixes for unplanned elections were not confirmed at that size. Before them, a server took 1.6 s there on a loaded machine.

## Not tried

1. Rank the candidates for spares on all threads, and only count them serially.
2. Let a restarted follower get its connections at once.
3. Take snapshots without stopping the loop, so that followers need not wait longer for a paused leader.
4. A new leader should not scan every segment three times, nor encode the views of unchanged disks.
