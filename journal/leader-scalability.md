# The leader at 1,000 servers

docs/scale.md has the final figures. At the start, with 400 gateways and a 3 s `election_timeout`, the
loss of a rack stalled requests for 27 s, and a cold start with running gateways did not finish. With
1,600 gateways and the default timeout, no leader lasted.

Two problems were separate: single event loop iterations outlasted the election timeout, and the total
work was too large. A rack changes 32,000 segments and a cold start 400,000, so 60 s allows 150 µs a
segment, including registrations and heartbeats.

## Each change's gain

We wrote `bench/leader_load` first: real metadata servers, with 1,000 emulated servers and 1,600
emulated gateways. Each row adds to the one above, and is one run on an 8-core virtual machine with a
3 s `election_timeout`, so that the early versions finish. Repeats of one version differed by up to a
factor of 2, so only the trend and the large steps are significant. The longest ping approximates the
longest loop iteration.

| change | rack: served, s | longest ping, ms | leader and a server killed, s | cold start, s | longest ping, ms |
|---|---|---|---|---|---|
| none | 12.6 | 1,012 | | | |
| kept connections to all metadata servers; hash indexes for disks, stores and sessions | 7.6 | 518 | 2.9 | 73 | 1,910 |
| small batches of segments, in cyclic order (on a slower machine) | 6.9 | 378 | 2.6 | 97 | 2,040 |
| batched reports of suspects; limits on probes | 4.7 | 190 | 2.7 | 69 | 2,843 |
| bounded registrations; a gateway is sent only the views that it lacks | 4.5 | 244 | 1.2 | 62 | 444 |
| bounded and coalesced map updates | 3.4 | 226 | 1.2 | 53 | 533 |
| protobuf arenas | 2.6 | 132 | 0.9 | 45 | 620 |
| compact tables of the facts read for each replica | 3.0 | 105 | 1.0 | 41 | 768 |
| a limit on the last handshake step; stores' segments marked over several iterations | 3.3 | 113 | 2.9 | 36 | 180 |
| buffer pool eviction, incremental `status`, full batches (two runs) | 3.0, 6.4 | 67, 136 | 1.2, 1.7 | 47, 67 | 254, 370 |
| the same with the default timeout | 2.0 | 34 | 1.1 | 46 | 249 |
| the final version, default timeout, three runs | 3.5 to 4.3 | 94 | 1.5 | 59 to 63 | 240 |

The last three rows include unrelated changes to the leader. We did not establish whether those or
the machine made the final version slower. Kept connections alone, with the default timeout, had 12
elections during set-up and never served the rack's segments. In the final three runs, the leader logged
9, 0 and 15 times that a running server does not reach it.

## What only real processes showed

| run | finding | change |
|---|---|---|
| 1 | The cold start took 107 s. Once a burst had filled the buffer pool, each message mapped and unmapped 256 KiB: a quarter of the leader's time. | The pool evicts from its fullest size class. |
| 1 | `status` took 11%, 280 ms a call. | It counts over several iterations. |
| 1 | The gateways' retries doubled the packet rate. | A segment's retry delay grows to 1 s. |
| 1 | About 750 nodes stayed on a relay to the leader. | A node leaves a relay once it reaches the leader. |
| 2 | The cold start took 60 s, but the leader then bypassed servers for 2,143 false reports of unreachability. | A gateway does not count the time in which the server did not run. Runs 3 and 4 had none. |
| 2 | Two elections during set-up. We suspect the snapshot, whose intermediate message took 50 MB. | It is serialized one disk at a time: 59 ms of CPU instead of 66. Runs 3 and 4 had none. |
| 3 | The cold start took 78 s, with 8 handshake steps an iteration and one slow load machine. | 16 again: 56 s in run 4. In emulation, 59 to 63 s instead of 64 to 65. |

The first four changes went into one run, so their separate gains are unknown.

## Wrong guesses

- That nodes should give up a registration after 5 s. They rejoined the end of the queue, and the leader
  declared 325 of them down. Registrations now come first, and nodes wait for a minute.
- That fewer handshakes an iteration would help a returning rack. It gained nothing, and a sealing
  leader admitted servers so slowly that it declared 177 down.
- That backing off only idle connections would end the gateways' retries.
- That a new leader always has little to send. One that had restarted had lost the stores' removal
  epochs, sent complete maps and took 11 s. Snapshots now keep those epochs.

## Options not taken

| option | outcome |
|---|---|
| mimalloc | It lowered the allocator's share of the profile by about 12 points. Adopted only later; see below. |
| huge pages | No gain. |
| Paxos or handshakes on their own thread | Not built. Kept connections remove the handshakes from a change of leader, and bounded iterations keep the heartbeats going. |
| sealing and committing by store | Not built, because it changes the replication protocol and its model. It is the remaining way to shorten a rack's stall severalfold: the profile is flat, at over 100 µs a segment. |

`ChooseSpare` still scans all stores when almost none is usable.

## The second attempt

The aim was several times the 7,000 segments a second. **It reached 13,000** on separate machines,
where the previous version had 9,000 once all servers were up: the loss of a rack stalls 1.9 s instead of 5.3,
and the leader finishes a cold start in 40 s instead of 56.

A dependent load from 256 MiB took 480 ns on the development machine, and 240 ns even from 4 MiB. The profile was
flat because nearly everything in it misses the cache. glibc's allocator had about 22%, the kernel
20%, and no other function over 3.1%.

Each row is `leader_load` on one 8-core virtual machine. The same binary lost a rack in 2.1 s and in
5.8 s, so **only mimalloc's gain is larger than the noise.** Rows marked * ran under `perf`.

| version | a server killed, s | a rack, s | cold start, s |
|---|---|---|---|
| 0.2.0, three runs | 0.29, 0.30, 0.10 | 5.8, 5.5, 2.1 | 69, 77, 92 |
| 0.2.0 with mimalloc alone | 0.18 | 4.5 | 52 |
| 0.2.0 with mimalloc and huge pages * | 0.22 | 2.5 | 64, with 329 false verdicts |
| glibc; segment sets as bitmaps, interned addresses, no scan of unchanged stores, spares from the disk's ring | 0.28 | 4.5 | 68 |
| those with mimalloc and huge pages * | 0.21 | 3.2 | 49 |
| without huge pages; a seal names its config instead of carrying it; a lazy estimate in `status` | 0.18 | 3.2 | 40 |
| the same with 1,024 changes in flight instead of 4,096 * | 0.12 | 2.0 | 49 |
| 4,096; map updates spaced out during a long backlog * | 0.13 | 2.4 | 49 |
| with the [gradual rejoin](handshake-storms.md), three runs | 0.26, 0.15, 0.24 | 3.7, 4.0, 4.5 | 50, 53, 46 |

When the leader paused and a server was killed, the first row took 2.0, 1.8 and 1.1 s and the last 1.5,
1.4 and 1.5 s. When both were killed, they took 6.9, 1.9 and 1.3 s, and 3.9, 4.9 and 1.5 s.

On separate machines the rack gained more than in emulation. We inferred that spares from the disk's ring
did that: emulated gateways have no data connections, and real ones no longer open any. But in
[a repeat](handshake-storms.md#the-large-run-repeated) the rack stalled 4.9 s, so that gain is not established.

- **Huge pages** cut the time of a dependent load to 270 ns. But a new leader touches fresh memory, and
  faulting it in 2 MiB at a time took 30% of its time: iterations of 680 and 840 ms, and three elections in both
  runs. Not adopted.
- **Wrong guess:** that the sets and tables were the misses. They left the profile, and the total hardly moved.
- **What is left:** about 70 µs a segment. A third is independent of the segments: heartbeats, reports and
  `status`. The rest is spread over two Paxos commands, three seals, three views and their coroutines.
  One seal request for a server instead of each store would save a tenth, we estimate. Several times needs
  a record for each store in place of each segment's, which changes the seal rules and their model.
- **Not built:** serving first the segments for which requests wait. It would shorten the stalls of our
  light test load, and not those of a real one, which touches most segments every second.

## Rejoin delays

A new leader counted failures from zero, so three flapping servers were bypassed 15 times in its first
9 s. A store's record now holds its count of recent failures, and whether its delay is still to pass.
Leaders share no clock, so the record has no times: the leader lowers the count as it forgets failures,
and its successor starts a pending delay again. No command reads the field, so a replica of an
older version, which skips the new command, does not diverge.

## Late gateway registrations

A review of the earlier fix found a remaining race. The leader pinged a registering process before it
replaced the recorded one, but the answer could be delayed while the successor's command was being
committed; the exited process then replaced its successor. The leader now refuses a registration while
another instance's is being committed, and its cleanup checks each gateway again before forgetting it.

The limit on reports of suspects is now only in the gateway. One report names many servers and costs
the leader at most one scan; the leader limits the probes instead.

`gateway_registration_test.cc` and `storm_test.cc` cover these cases. Each test failed with its fix
removed.
