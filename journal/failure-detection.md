# Detecting failures

## Problem

A silent failure must cost under 400 ms, with 1,000 servers and a leader that uses under one core.

## Suspicion instead of fast heartbeats

Heartbeats every 50 ms would be 20,000 round trips a second at the leader. At the 0.3 ms of CPU that
a round trip costs on the test machines, that is six cores. So heartbeats are slow (500 ms), and the
gateways, which notice silence first anyway, report it. The leader then probes, directly and through
three other servers. Measured from the pause to the leader's verdict: 233 ms.

## What went wrong

- **No witness meant no need for one.** When the leader suspected every server at once, the last
  suspects had no unsuspected witness, and silence alone counted. An isolated leader thus marked all
  servers down, and each such episode lengthened their rejoin delays. Silence without a witness now
  counts only after 3 s, and not as the server's fault.
- **The rejoin delay was absolute.** After all servers had flapped, none would sync or act as a spare,
  57 of 64 segments had one copy with every server up, and the next pause stalled every disk for
  16 s. The black-box checker found it on separate machines; the simulator had not, because it only
  required health within 15 minutes. The delay now applies only while a spare covers. The same
  sequence then stalled for 0.41 s.
- **A store that one gateway could not reach** was excluded for 10 s even when it had become the only
  possible second copy: 8 of 100,100 simulator seeds.
- **A log write can block.** With the host's disk saturated, servers went silent for seconds. The
  only blocking call on the event loop was the log, which now has its own thread.

## A device that crawls

Options, on paper:

1. A latency threshold. An overloaded healthy device passes any threshold too.
2. Comparing the two replicas of each write at the gateway. Under a closed loop the queue gathers at
   the busiest device, which then looks slow, and bypassing it moves its load onto its neighbours.
3. Work done per busy second, against the device's own history. Overload does not lower it. Chosen.

A device 20 times slower is bypassed after 0.52 to 0.63 s. Two corrections followed. Servers that share
one physical disk all slowed down together and were bypassed one by one, so the leader now ignores
slowness that several servers report. With "several" meaning two, one run in five stalled for 2.6 to
4.2 s; the likely cause was a momentary stall of an unrelated server, so it now means three in a cluster of
eight or more.

## Healthy devices were bypassed

The rule above judged a device by its own history alone, with a request counting as 1 + bytes / 32 KiB.
It was wrong in three ways.

- No weight fits every device. At a bandwidth limit a 256 KiB read costs 64 small ones and counted as 9.
- Servers on one physical disk stall together, but only those with load notice it, so the leader's
  count of reports never reached "several".
- The mark was cleared only by five test writes under 10 ms. A device that had stalled once and then
  carried its normal load, or that shared a busy disk, kept it and stayed bypassed.

Options for the confirmation:

1. More reports before a bypass. It cannot help when the other servers are idle.
2. Readmitting after a timeout. Each attempt would stall a really slow device's disks for 0.6 s.
3. The same test on the suspect and on three other servers at once. Chosen. One test write is not
   enough: on an idle device that is 20 times slower it takes 20 ms, as on a healthy one at 80% load.
   Eight reads beside it make that 180 ms against about 30.

The trigger now needs both the request rate and the byte rate to fall. For any cost that is linear
in requests and bytes, that proves a slowdown, so no weight is needed. The first version of this
still failed its unit test on long commits of large writes, which complete nothing for a second.

Eight servers, a disk on two of them, one run each on virtual machines:

| load | bypasses before | after |
|---|---|---|
| 4 KiB requests, then 256 KiB reads, on devices limited to 4 MB/s | 2 | 0 |
| the same with 256 KiB writes | 6 | 0 |
| all devices on one disk, with a 2 GB `dd` every few seconds for 100 s | 5 | 0, after 7 reports |

A device that is 20 times slower is still bypassed after 0.6 s.

A process that resumed after a pause also took its own device offline for 100 ms, because the health
check ran before the completions that had arrived meanwhile. A late check now waits one interval.
