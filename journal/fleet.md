# The fleet run of 0.6.0

## Questions for separate machines

1. Does the repair rate grow with the number of servers? On one machine all servers share one disk and 32 cores, so real devices cannot show it.
   It should grow up to about 43 servers, so 12, 24 and 48 small machines are the least that answers it.
2. Do 240 servers, 400 gateway processes and 3,000 disks hold 600,000 operations a second with no stall over 1 s, through failures? One machine
   reaches about 100,000. [The earlier run](scale.md#sizing) needed 8 cores for three servers. This is asked only after the same layout has passed on one machine at a light load.

3. The rehearsal ended in an election storm, on a machine whose cores the leader shared with 660 other processes. Do metadata servers with their own machines have it too?
   The storm needs the reports of 400 gateways and the registrations of 240 servers, so the cluster of the second question is also the least that answers this one.
4. Where is the limit when the load rises, how much of it is the network's, and what would bound 1,000 servers at 5 million operations a second?

All four are answered below. [docs/scale.md](../docs/scale.md#240-servers-through-failures) has the second run's figures, and [docs/fleet.md](../docs/fleet.md) its commands.

| run | machines | core-hours | result |
|---|---|---|---|
| script check | 8, with 11 cores | 1 | Eight servers at 200 requests a second passed real destructions, a partition and a power loss. |
| 1 | 174, with 1,220 cores | 250 | Overloaded. No storm, and two defects. |
| 2 | 250, with 1,395 cores | 335 | 600,000 a second held. Stalls over 1 s at a rack's loss, on one slow load machine, and after the power loss. |

## Run 1

It ran `ed388618`, before the [fix of the storm](bugs/election-storm.md), at 600,000 a second throughout. It had three servers on each 8-core machine, five gateways on each
6-core machine, and no screening. The median storage machine had 2.2 cores stolen, and the worst 4.5. Three of the 80 generators failed during their set-up, so 577,500 a second were offered.

| phase | completed a second | write p50, ms | median disk's p99, ms | longest, s |
|---|---|---|---|---|
| steady | 523,742 | 151 | 923 | 111 |
| one and two servers are destroyed and repaired | 535,776 to 550,627 | 134 to 155 | 621 to 906 | 234 |
| growth; pauses; the leader is killed | 566,890 to 582,215 | 113 to 134 | 419 to 654 | 236 |
| a rack of 42 is lost; returns | 564,868; 571,205 | 132; 113 | 1,409; 495 | 212 |
| a power loss of 10 s | 434,527 | 13,153 | 19,327 | 162 |
| the highest step, with 1,500,000 offered | 888,067 | 3,020 | 2,483 | 77 |

No read was wrong, and no request returned an error. Seven load machines never caught up: their generators were interrupted before the read-back, with 3,584 requests unanswered, and
1.3 million requests exceeded their disks' backlog limit. On the better load machines, the rack's loss cost about 4 s.

- **Separate machines did not have the storm,** even without its fix and with the leader's main thread saturated. The only elections under load were the two planned ones. There were
  eight others in 8 s while the disks were being created; with the fix, run 2 had three.
- **A repeated creation failed with `already_exists`.** That ended the three generators. The global state remembers 4,096 idempotency keys, and the leader checked a key only when its request left
  the queue of creations. We infer that the repetitions after those elections waited behind more creations and attachments than that; `QueuedCreationTest` reproduces the error so. The leader now checks the key on arrival,
  and attaches a repetition to its queued original. Run 2 had no such failure.
- **A saturated server stayed in use. This is open.** One machine sent half the segments of a healthy one. For 70 s, a third of the lightly loaded disks on the best load machines had
  requests of up to 20 s; that is the share of disks with one of its three servers. It appears in 24 of the first 40 `disk_stalled` events, but the log has no bypass of it as slow under load. Wrong guess: that
  the limit of 5% prevented it; the samples of the metrics name only three slow servers. The backlog is in the gateways' connections, which keep delivering replies. The leader tests its own idle connection, with a timeout that such a
  cluster raises to at most 600 ms, and the devices had no queue.

  A gateway could report such a link as persistent, by the round trip of a ping on it. We did not build that: the design deliberately bypasses no server for overload, and a gateway cannot tell another
  gateway's backlog from its own. Reports of many gateways could, but there was no time to test that for cascades. `KnownBugServerWithASaturatedNetworkStaysInUse` is its expected failure.

The machines could not carry the load, and the control was spoiled, so questions 2 and 4 stayed open.

## Run 2

It ran `c88fc648`. It spread the servers and gateways over more machines, because each machine has one tunnel thread. It left out the slowest by a rule that was fixed beforehand, and injected the faults at half the rate first.
The median storage machine had 0.6 core stolen. These changes and the fix of the storm went in together, so their separate gains are unknown.

- **The control was spoiled in both runs.** The commands reached the machines 3 to 5 s after the start time, and a client whose server does not listen yet never connects again, so 70% of its requests were lost. The screening had the same program
  and a sufficient margin, and is the control that the docs report. It has only one rate.
- **The leader's load is the unexplained cost:** 0.7 to 1.0 core without a fault. Its profile is flat; `SilenceReports::RecordReport` and the polled `status` are the largest of petal's own functions, at about 0.01 core each. It was not measured
  without the polling, or with a longer `suspicion_timeout`.
- The loss of a rack took 1.3 and 1.4 s, close to the 1.5 s of [emulated servers](../docs/scale.md#the-leader-on-one-machine). It was not optimized further.

For comparison, 0.2.0 held 600,000 a second with two copies and without gateways, on other machines. Its steady write p99 was 103 ms, its longest request took 3.1 s, and its peak was 1,315,859 a second.

## A stall in the smoke test

`test_fleet_verifies_three_copies_through_every_fault` failed once on an overloaded machine: writes to two of its four disks got no answer for 120 s. No read was wrong. Its logs were not kept.
**The cause is not confirmed:** about 300 further runs passed, also on one shared core and with a late start.

The test destroyed two servers 2.7 s after a first one, without waiting for the repair. If that repair is late, all three copies can be gone, and destroying the three together stalled 4 of 8 runs.
The test keeps that schedule, and prints the cluster's events when it fails. It accepts unanswered requests only if a segment had a replica on each of the three destroyed servers
and has no other current one, if each disk with such a request has such a segment, and if no further segment is unavailable. Any other stall is a defect of petal.

## The rehearsal

One host, 127.0.0.1, had every group: 5 metadata servers, 240 storage servers in six racks, 20 joining, 400 gateways and 4 generators. It needs about 50 GB of memory.

```sh
python3 -m fleet prepare hosts --data-directory /dev/shm/fleet --device-size 64M --allocation sparse
python3 -m fleet measure steady server-loss double-loss growth pauses leader-loss rack-loss power-loss \
    --rate 3000 --setup-seconds 70 --bench-arguments "--copies 3 --disk-size 8M --working-set 1M
    --sweep-depth 4 --hot-share 0.4 --zipf 0.9"
```

| run | result |
|---|---|
| 1: all nodes in one session | Elections began with the creation of disks, and never ended. The cluster got 6 to 11 of the 32 cores. |
| 2: the metadata servers at nice -15 | The same: about 70 leaders in 6 minutes. Wrong guess: that their priority would help. Linux shares the CPU between sessions first. |
| 3: a session for each node | 3,000 disks were ready 34 s after the start. Every fault before the rack's cost under 0.5 s. Then came about 185 leaders in 8.6 minutes, and a request of 522 s. |

The storm [has since been reproduced and fixed](bugs/election-storm.md). This run showed:

- At only 3,000 requests a second, the cluster uses 9.5 cores, and the machine sends 210,000 TCP segments a second. We guess that these are lease renewals on about 88,000 connections.
- The first election came 0.9 s after the rack fell silent, when only two of its servers had been bypassed. The cluster's CPU use rose to 25 cores, and the segments to 870,000 a second.
  So the reaction to the fault saturates the machine. The suspects are the gateways' relays, probes and reports.
- Each new leader starts with no registered server. Most leaders lasted a few seconds, and the epoch advanced by 1 in the first 5 s.
- The storm outlasted the rack's return and a restart of all servers, and ended by itself.

The first two rehearsals show that a shortage of CPU time alone sustains it.

## Repair on 12, 24 and 48 machines

[docs/repair.md](../docs/repair.md#does-the-rate-grow-with-the-number-of-servers) has the figures and commands.

- The first attempt measured nothing: two clusters shared the metadata host's data directory.
- The report first took the time from the first to the last copied byte of a 30 s phase. That gave 80 to 103, 142 to 442 and 209 to 860 MiB/s, but included small
  catch-ups after later bypasses of slow machines. After seeing that, we changed its end to the first `ok`.
- The machines lost up to half of their CPU time to other guests, and healthy servers were bypassed several times a minute. With 12 servers, that left
  segments degraded for about 15 s, twice.
