# Bad input: fuzzers and limits

## Problem

Gateways, NBD clients and administrators must not be able to crash a daemon, exhaust its memory or
stall another disk, and a damaged device must not crash its server.

## How to fuzz the cluster protocol

| option | result |
|---|---|
| Raw bytes into one handler | Not built: each handler needs a registered session and a matching epoch first. |
| Changing frames between real nodes | Not built: it cannot tell a lying gateway from a lying server, and only the first must be harmless. |
| One node of a simulated cluster replaced by a peer that generates messages by reflection | Chosen. It starts from messages that it has received, so epochs and identifiers are mostly valid. |

The cost is speed: 1 to 2 inputs a second, of up to 400 frames each, at a load average of 60 to 90 on
32 cores. In a profile, libFuzzer's comparison tracing took 28% of the samples. Without it, and with a
byte loop removed from the simulated drive's reads, the rates went from 837 to 2,025 inputs a second
(NBD), 44 to 421 (block store) and 15 to 59 (Paxos); the machine's load differed between the runs.

The block store's fuzzer replaces the checksum function by a constant at link time. Recomputing the
chained checksums would have repeated the format in the fuzzer.

## Reaching the deep handlers

The generated peer reached 80% of the lines of `src/storage`. So the second option was built after all: the simulated network passes
each frame to a filter, which changes only those of one role, and so can tell a faulty gateway from a
faulty server. A frame is selected by its kind and its index among that kind, from a run without
changes; by position alone, heartbeats would get nearly every change. `src/storage` rose to 88% and
`src/client` from 89 to 96%.

The guess was that depth alone would find the next defects. Speed mattered as much: with the sanitizers
a core ran 4 to 8 inputs a second, and without them 48 to 88. The old `metadata_peer` target
found a freed session within 319 to 1,842 inputs, eight times in seven minutes.

## What was found, and by what

| defect | found by |
|---|---|
| A gateway allocated as many segments as a disk view named. | `metadata_peer`, within 8 inputs |
| A gateway made another gateway's disk unavailable with a forged segment view. Views are now signed. | `gateway_peer`, after 320 inputs |
| A disk view with the identifier 0 left an export with a freed session. | `metadata_peer` |
| A read lease of 1 ns from the leader made a gateway's renewal a busy loop. | `metadata_traffic`, after 738 inputs |
| Responses to a peer that never reads, its pending requests and its connections had no limit. | review |
| A snapshot or command with a wrong reference threw, aborted or allocated without bound. | review, while writing `global_state` |
| A complete map update could exceed the 32 MiB frame, and an evacuation the 2 MiB command. Both would have been retried forever. | review |
| 16 connections with 256 one-byte reads each stalled another disk for 0.7 s in one run and 16 s in the next. | `test_nbd_isolation.py` |

The last was a wrong guess: the NBD limits bounded memory, and that was assumed to bound work. The
client's range lock and read list are linear in the requests of one disk, so 4,096 of them kept the
gateway's thread busy. With 256 for each disk, plus 32 for each connection, the longest stall was 0.06,
0.12 and 0.23 s in three runs at a load average of 63; without a bad client it was 0.01 to 0.97 s. The
gateway's peak memory grew by 12 to 57 MiB over the four kinds of bad client.

## Large map updates

Splitting an update into several frames needs a rule for a subscriber that has applied half of one.
Raising the frame limit for servers only, to 256 MiB, and limiting a cluster to 2^20 slots needs none.
Gateways and administrators, which are less trusted, got lower limits than before.

## Many bad clients

The limits bounded one bad client, and were multiplied by their number. Each stalled long write held the shared
capacity for its own second, and each connection could always submit 2 MiB of reads.

A long write's timeout now runs from its arrival, so waits overlap; the bound on memory is the same 32 MiB for each
disk. For reads, a window for the whole thread with a fair queue was rejected on paper: disks that wait for a failed
server would hold it, and stall the others. Instead, a saturated thread gives the reservation to each disk and not to
each connection, so that a request waits only for requests of its own disk.

The table has another disk's longest request, from one run each: 57 bad disks, three servers with devices in memory,
two gateway threads, on 32 shared cores at a load average of 16 (0.3.0, `-O2`) and 26 (new, `-O1`).

| bad clients | 0.3.0 | new |
|---|---|---|
| 30 stalled writes of 32 MiB, against writes of 4 MiB | 15.02 s | 0.26 s |
| 900 connections with unread replies of 32 MiB | 1.01 s | 0.14 s |
| of 64 KiB | 1.12 s | 0.14 s |
| of 4 KiB | 0.63 s | 0.07 s |
| of 1 byte | 0.44 s | 0.11 s |
| of flushes | 0.23 s | 0.11 s |

The unread replies still take 2 MiB for each connection, 1.9 GiB in all. Reading no request while a reply is unsent
would save some, but could deadlock a client that sends its whole queue before it reads.

## Coverage of the fuzzers before 0.3.0

Lines reached after 10 to 35 core-minutes for each target, measured by `llvm-cov-16 report` in a build
with `-DCMAKE_CXX_FLAGS="-fprofile-instr-generate -fcoverage-mapping"`:

| targets | `client` | `storage` | `metadata` | `protocol` |
|---|---|---|---|---|
| `_peer` | 89% | 80% | 86% | 96% |
| `_traffic` | 95% | 88% | 85% | 98% |
| both | 96% | 88% | 90% | 99% |

The cluster has one metadata server, so Paxos messages are left to `paxos`.
