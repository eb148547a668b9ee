# Black-box checker

## Problem

The simulator shares its assumptions with the code that it checks. The promises also need a check
written from the documents alone, on real processes and real machines. `docs/blackbox-checker.md`
lists the promises and the checks.

## Choices

- **Cells, not whole blocks.** Unaligned writes and trims make a block's values neither whole nor
  unique, so the polynomial test for a register with unique values does not apply. Each block is four
  cells, and a memoized search finds the order. It tries completion order first, and checked
  1.9 million requests in 72 s of CPU time. A unit test compares it with enumeration of all orders.
- **Writes without a reply.** The first version let one take effect until the *end* of the next
  request on its block. A unit test showed that this accepts "old value, then new value" after a
  gateway crash. Now it must take effect before the failure was seen, or never.
- **Faults last until the disks serve.** A fault of fixed length that is shorter than the stall limit
  can never show an availability bug. The run on separate machines had fixed lengths, and hid the bug
  below: it passed, and the bug showed only as a stall as long as its fault.
- **One recorder machine.** Moves between gateways need one clock for both clients. The recorder reaches
  both gateways through `socat`, which also lets gateways lose power.
- **Wrong guess.** The first run failed P8 because all metadata servers were killed 0.1 s after
  `disk attach`, before the disk had served a request. P8 covers disks in use, so faults now start
  after each disk has served.

As a control, every node was stopped and restored from older images at once, which no witness can
detect. The checker reported 299 blocks with lost writes.

## One machine

32 cores and one virtio disk, shared with other work; sparse device files. `run_local.py` with seeds 3
to 6, 11 to 14, 21 to 23, 31 and 32, for 120 to 420 s each, on commits 1eb63f4 to 5ca903d.

7.72 million requests, 2,711 outage intervals (read-back restarts included), 98 fences and 1,577
snapshots read in full. No wrong read, torn block, lost write, unexpected NBD error or crash. In ten
runs the longest stall was 2.4 s. Seeds 21 to 23 ran while the host's disk was saturated, and two failed:

- Seed 21 stalled for 15.4 s, over the limit of 15 s. Seed 22, a separate cluster, stalled for 9.2 s.
  Gateways logged that the servers were silent, not just slow.
- In seed 23 a draining server was bypassed as slow and expelled, and `server drain` failed.

## Separate machines

Commit 1eb63f4 on 14 virtual machines: 3 metadata servers, 8 storage servers with two device files
each and 2 gateways, all with one core, and a recorder with four. 20 minutes of load, 6.5 core-hours.
1.93 million requests, 118 fences, 280 snapshots read, 202 faults, and no violation. The disks were
read back after the load, after a power loss of all servers, and with each server stopped in turn.

| fault | count | longest stall that no promise excuses |
|---|---|---|
| power loss: one storage server | 20 | 0.43 s |
| power loss: two neighbours | 16 | 0.23 s after their restart |
| power loss: all storage and metadata servers | 18 | 0.32 s after their restart |
| power loss: one or all metadata servers | 20 | 1.7 s |
| power loss: one or both gateways | 19 | 2.3 s, on the other gateway during a move |
| full partition: a server, a gateway, one or all metadata servers | 17 | 0.51 s |
| partial partition | 21 | 5.8 s, on a gateway that got a disk just before it lost the metadata servers |
| one-way partition | 16 | 5.7 s (see below) |
| pause | 15 | 3.0 s |
| disk limited to 10 IOPS | 9 | 5.0 s |
| 20% packet loss | 8 | 0.35 s |
| wall clock stepped by two hours | 21 | none attributed |
| replaced machine: storage, metadata | 2 | 0.34 s |

Fault times are the scheduled ones, plus 0.5 s at the end. Slow disks delayed the schedule by up to
10 s, so stalls near them were attributed from the logs, and the figure for pauses is uncertain. The
longest wait of any request, excused or not, was 13.0 s. These machines keep `O_DIRECT` writes through
a power loss, so the run does not show that the block store flushes.

## Bug found: one failure after all servers have flapped

Twice, cutting off one storage server stalled every disk until it returned; the same fault otherwise
cost under 0.5 s. Just before, the metadata servers had been cut off from everything, so the leader had
seen all storage servers fail repeatedly and delayed their rejoining. On one machine, at 5ca903d,
pausing all storage servers five times and then one of them gives a stall that lasts as long as the
last pause (15.9 s and 16.8 s), which violates P4. In another such run, 57 of 64 segments stayed
degraded with every server up.
