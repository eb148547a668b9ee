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

## Second round

The checker was first run against planted bugs. Each run had 3 disks and 5 to 40 s of faults on one machine.

| planted bug | result |
|---|---|
| A read that shares a write's round trip gets the wrong part of the block | 24 corrupt blocks |
| A merged partial write is dropped | **missed** by the mixed load and by a contended load with 10% partial writes; 17 violations once a third of the runs were all partial |
| A write waits for one replica only | 65 stalls and 40 unanswered requests; the planted bug hangs the gateway before it loses data |
| No spare | 92 stalls |
| Reads without a lease | **missed** |
| No hold of acknowledgements at a snapshot's cut | **missed**; clients on several connections cannot see the order of acknowledgements |
| A returning replica keeps its unacknowledged writes | **missed** in 40 s |

The missing lease showed a hole in the load. A deposed gateway's writes fill the client's queue, so
the client never sends a read after the takeover, and no partition could have shown a stale one. A
stalled client now keeps reading. That also needs a gateway and a server cut off together, which the
runs on separate machines have; the planted bug was not run there. `disk scrub` after the load was added
for the last one, and has not been run against it either. All but the first two are in
`tests/mutations`, for the simulator.

Faults on separate machines now come from a timetable that every node derives from one seed, and power
losses and partitions are recorded from gaps in datagrams between the nodes, not from their schedule.
The stall limit was 5 s, shorter than the partitions.

| commit | machines | requests | faults | result |
|---|---|---|---|---|
| 9fe4af9 | 14 | 1.14 million | 74 | no wrong data; 140 violations, below |
| 6f31c3e, restarted into ea54a93 with the fix below | 14 | 1.17 million | 60 | no wrong data; one `EIO`, below |
| 9fe4af9, 6f31c3e, and 3ba99d6 with the fix (seeds 2 to 5) | 1 | 3.56 million | | none; the longest stall was 1.7 s |
| ea4c99d | 14 | 0.86 million | 70 | none; one allowed `EIO` as below; the longest stall was 4.7 s |
| ea4c99d (seed 6) | 1 | 1.03 million | | no wrong data; 57 unexpected disconnections, below |
| 94371aa (seed 7) | 1 | 0.88 million | | none; the longest stall was 1.5 s |
| 8b37758 | 14 | 0.74 million | 70 | no wrong data; 17 availability violations in one stall of 5.9 s, below |

The first run's violations had three causes:

- 127 disconnections seemed to precede their gateway's kill by up to 10 ms. The margin was 50 ms, and
  the machines' clocks differed by up to 88 ms. Offsets are now measured; the margin is the same.
- 7 stalls were of shared disks without a metadata majority, which P8 excludes. The limit of 15 s had
  hidden that the checker lacked this rule.
- 6 stalls were the bug below.

In the second run a gateway was paused for 5 s, the other one took its shared disk, and a write that
was submitted during the pause failed with `EIO`. The gateway had sent it before it learned of the loss,
and a deposed owner may not send a write again. `docs/nbd.md` allowed that error, but the limits of P4 and
the checker did not; both now do, for exactly this case. An owner whose lease has run out could hold new
writes back instead, at the cost of a round trip after every idle period. It now does so.

The stall of 4.7 s at ea4c99d was on a shared disk while the leader and a server were paused. A new
leader took over after 0.6 s. The owner, which was running, did not release the
disk within 2 s, so the leader revoked it. The third round found why.

The 57 disconnections of seed 6 were reads by the three clients of one killed gateway. They were sent
on the old connections after the new process was ready, and all ended 1.15 s after the kill; the other
16 kills took 7 to 41 ms. A pending io_uring receive keeps a socket open until the kernel has torn down
the ring (`runtime.md`), and the machine was overloaded, partly by a second run of the checker. A minimal
program confirms the mechanism. Over 1,500 kills at a load average of 18, the peer of a child that waited in
`read` saw the end of the stream at most 0.06 ms after `waitpid`; with an io_uring receive, after 5 ms at the
median and 13 ms at most. A delay of a second was not reproduced. No process can act after `SIGKILL`, so the
check was wrong to assume that a restart ends the old connections. It now records each connection's handshake,
and accepts a late disconnection only on a connection that the killed process had accepted. The wait on that
connection still counts towards the stall limit.

The stall of 5.9 s at 8b37758 spans two revocations of one shared disk from the same gateway, 3.65 s
apart, each followed by a wait for the read lease. Gateway A lost the disk while it was
disconnected, returned, requested the disk, and was cut off again before it received it. We first blamed the
second wait, for assigning the disk to a silent gateway. The first one was the bug: a deposed gateway releases
its lease as soon as it learns of the loss, but one that reconnects learns of it before it can send requests,
and dropped the release. It now retries, and also releases a generation that it may have owned without seeing
it. A gateway that can request the disk has therefore ended its own lease, and two waits cannot follow each
other. Two scenarios in `takeover_test.cc` fail without this.

A simulated shared disk under 1,100 random sequences of three tolerated faults then stalled over 5 s once, for
5,013 ms: 2 s of silence and a lease of 3 s left nothing for the commits. The owner now loses the disk after
1.75 s. A disk with one gateway stalled for at most 1,072 ms, when the leader and a server failed together.

## Bug found: a change of owner waits for a server that the leader cannot reach

With one storage server cut off from the metadata servers only, shared disks stalled for the whole
partition, 6.1 to 6.3 s. Other servers confirm that such a server is alive, so it stays up for 15 s, and
every change of owner waited twice `device_timeout` for its seal. In the simulator, successive changes
took 4.0, 4.0, 4.0 and 1.3 s. The sealer now stops waiting for a server that has missed three
heartbeats; the longest stall in seven such partitions was then 1.6 s. Bypassing the server sooner was rejected: a bad link to the leader must not demote it.

## Third round

The same timetable, seeds and stall limit of 5 s, after the changes since 0.2.0.

| commit | machines | requests | faults | violations | longest stall |
|---|---|---|---|---|---|
| 625d948 (seed 6, which failed before) | 1 | 1.05 million | | none | 0.84 s |
| 625d948 (seed 8) | 1 | 1.05 million | | none | 1.02 s |
| 7041631 (seed 11, with the new faults) | 1 | 0.47 million | | none | 2.99 s, a shared disk's paused owner |
| 7041631 | 14 | 0.80 million | 70 | none | 3.08 s, a shared disk's owner cut off |
| 75aeb72 (seed 12) | 1 | 0.76 million | | none | 3.01 s, a shared disk's paused owner |
| 75aeb72 | 14 | 0.79 million | 69 | **48 of availability in one stall, and one `EIO`**; no wrong data | 7.97 s |

The last run was made because two fixes followed 7041631. Its timetable started 9 s late, so the first
faults overlapped and one erasure was skipped.

### Open: the leader revokes a disk just after a partition heals

Each gateway thread has its own session, and reconnects up to 1 s after a partition heals. The leader counts
the partition as that thread's silence. Both failures at 75aeb72 start there. They are not fixed, and the
checker is unchanged.

| time | the `EIO` |
|---|---|
| 0 s | A partition of all metadata servers heals. Gateway B has served the disk throughout. |
| 0.14 s | Gateway A attaches the disk with `--shared`, and requests it. |
| 0.20 s | The leader revokes it from B. A trim that B starts 0.02 s later fails. |
| 0.54 s | B's second thread reconnects. |

P4 allows that error for a silent owner. The checker counts only an outage of the gateway as silence.

| time | the stall |
|---|---|
| 0 s | A partition of gateway A and server 3 heals. Server 3 was bypassed, and the devices are full, so there are no spares. |
| 0.17 s | The leader revokes two disks from A, so that repair can proceed. |
| 0.78 s | Server 4 is cut off from all metadata servers. |
| 0.96 s | A's second thread reconnects. All but one segment of each disk serve by 2.4 s. |
| 7.72 s | Server 4 reconnects to the leader, 0.7 s after its partition healed. |
| 7.96 s | The last reads are answered. |

The record has no maps, so it is an inference that those two segments had their only current replica on
server 4, which the leader could not seal. P4 requires a copy that the leader can reach; the checker excuses
no partial partition. Without the revocation no seal would have been needed. The untried fix is to give a
gateway time to reconnect once its other threads, or the storage servers, have returned.

### What the load did not reach

Socket workers start at 400 MiB/s, and a store declines reads only with 16 outstanding at 2 ms each. The
load had neither, and no fault on one machine paused the owner of a shared disk. `flood_reads`,
`--device-iops` and `pause_shared_owner` add them. A temporary build that printed its coverage counters
ran twice for 60 s, with and without `--device-iops 2000`, and without a violation. It sent and received on
workers thousands of times, and reached declined reads, deferred merges, merges on demand, writes that wait for
a lease and a revoked owner. The gateways on separate machines have two cores and so no workers. Rejoining
in groups needs many gateways (`storm_test.cc`), and a clone is in `test_devices.py`.

The rule for late disconnections was reviewed. It needs a connection whose handshake ended before the kill
of that same gateway, allows no other error, and leaves the wait under the stall limit. Tests now also show
that a kill of another node, or a pause, excuses nothing. The rule for `EIO` had become too loose: since
writes wait for a lease, one that starts over 3 s after its gateway fell silent may not fail.

### Stalls over 1 s

These causes come from the record, the logs and the code. None was reproduced separately.

| run | stall | cause |
|---|---|---|
| 7041631 | 2.3 to 3.1 s, three times | A shared disk's owner was paused or cut off. It was revoked within 1.8 s, and the new owner waited for the rest of its lease. |
| 7041631 | 1.4 s | A gateway was cut off from one server. Some requests went through a relay after 0.35 s. The time of the others fits a first relay that stayed silent (0.31 s), a direct attempt (0.62 s) and a second relay. The log does not name relays, so why the first failed is not known. 8b37758 had the same stall. |
| 7041631 | 1.0 s | A shared disk changed its owner 0.2 s after a server lost the metadata servers. The seal waits until that server has missed three heartbeats. |
| 75aeb72 | 1.2 to 3.7 s, four times | A shared disk's owner was paused or cut off, as in the first row. |
| 75aeb72 | 1.0 to 8.0 s | The revocation above. |
| seed 8 | 1.0 s | One server was down, the gateway restarted, and a second server was killed. A takeover ends a spare's cover, so segments on both probably waited for the second, which returned just as the leader was paused. |
| 8b37758 | 1.5 s | The devices were full, so there were no spares. Each server was paused as the last one resumed, and had the only copy of the latest writes. That is the limit of P7. |
| 8b37758 | 2.8 s | The snapshot's disk was being taken with `--force`, and the read ended with that command, 3 s after the servers' restart. The old owner learned of its loss just before it reconnected, which is the dropped release described above. |
| ea4c99d | 4.7 s | One thread of the owner reached the new leader only after a request timed out, 2.1 s after the election and 0.1 s after the revocation. It then dropped its release in the same way. The same fault now stalls for under 1 s. |

The revocation after a healed partition counted the owner's silence during the partition, so the gateway that
reconnected first took the disk at once. Silence now counts only from the request for a release. The bound of 5 s is
unchanged, but a disk whose owner died long ago moves 1.75 s later.

## Fourth round: a request's own copies

The checker excused every wait while any two servers were down, and knew no partial partition. To show
the gap, a gateway was paused for 7 s, without an event in the record, while two servers were down. The old
rule found nothing in that record, and the new one found 131 violations.

| source of a request's copies | verdict |
|---|---|
| The ring at the disk's creation | Not built. It is wrong after any bypass or move, and knows no spare. |
| Asking the cluster which segments are available | Not built. A frozen segment would excuse itself. |
| Replica states from `disk show`, reachability from the injected faults | Chosen. An absent replica and its covering spare count as a copy, so a bypass of the wrong server excuses nothing. That exposed findings 5 and 6. |

A bypass without a spare is still trusted. The duration of `disk attach --force` is not a stall, because the
old client is fenced and the new one has not started.

### Findings

Findings 4 to 6 came from 14 network namespaces on one machine. Most of those runs combined a random partition of 9 s with
the kill or pause of one server, 12 times. The timetable on separate machines showed only finding 4, and then gained the other two cases.

| | commit | violation | result |
|---|---|---|---|
| 1 | fdd670f | With two neighbours down, 77 requests with reachable copies waited for up to 7.1 s. Each overlapped an earlier request that crossed into a segment without a copy. | Not fixed: overlapping requests must take effect in order. P4 allows it. The checker excuses and counts these requests. |
| 2 | about fdd670f | At 98% of the usable capacity, one slot was not re-mirrored within 120 s. The next 8 attempts, at 84c657c, passed. | Fixed in c09f7de. |
| 3 | 8e3ff37 | A snapshot's cut waited for a segment without a copy, and held every later write of the disk for 5.8 s. | Fixed in ffb63e4. |
| 4 | c17d619 | A newly attached snapshot could not be read from a server that was cut from the metadata servers, for up to 29.9 s. | Fixed in 5733c47. |
| 5 | 845fee9 | A server that only other storage servers reached was bypassed as slow. When its neighbour failed, disks waited until the partition healed, for 10.4 s. | Fixed in 8539845. |
| 6 | 373c291 | A server that only the gateways reached was declared down. When its neighbour failed, disks waited until the partition healed, for 7.0 s. | Partly fixed in 81b92d4. It recurred on separate machines. Fixed in dd52197, except during a change of owner. |

Twice a healthy server was bypassed while its neighbour was paused, which cost 2.1 and 2.4 s.

### Wrong guesses in the checker

- The first rule for partitions ended an owner's lease 3 s after it lost the metadata servers, and reported
  one `EIO`. Storage servers renew that lease, so it lasts until a takeover. The rule now ends it at the new
  owner's first answer.
- The checker expects space 5 s after the filler disk is deleted. In one run a server was cut from the metadata
  servers at that time, kept the deleted data, and refused 243 writes until just after the partition healed. Its device
  was still full, so no promise was broken. The rule is unchanged, and reports that case.
- With `--vhost-user`, two faults failed for reasons of that protocol, and that mode now omits them. In a full cluster
  writes waited for 8.5 s, as documented. With two neighbours down, write-zeroes requests with reachable copies waited
  behind a trim without one, probably because the guest's kernel serializes both. A review removed those requests, and
  every third read still waited. That fits one connection of `qemu-nbd` at its limit of 16 requests. Neither cause is proven.

### Runs on 14 machines

| commit | requests | faults | violations | longest stall |
|---|---|---|---|---|
| 845fee9 | 0.50 million | 28 | **6 of availability**, all finding 4 | 29.0 s |
| ed0aac4 | 0.61 million | 32 | **52 of availability**, all finding 6 | 7.9 s |
| dd52197 | 0.60 million | 32 | none | 1.95 s |

The first fix for finding 6 passed three runs in network namespaces. On separate machines the isolated server was
bypassed as slow 1.1 s into the partition, and declared down 0.14 s later.

At dd52197 the same timetable did not bypass that server, so that run does not test the second fix. In network namespaces,
a pause of 0.4 s forced the bypass for eight pairs of servers. All 56 affected segments continued on the isolated server
during the partition, with stalls of at most 1.0 s. The runs on one machine had no violation at ed0aac4, a029a78 and dd52197.

In the run at ed0aac4, `disk attach --force` named a gateway that had lost the metadata servers 0.3 s before. The healthy
owner was fenced at once, and the command returned after 13 s, 2 s after the partition healed. No client was served in between.
