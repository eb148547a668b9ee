# The fleet run of 0.6.0

## Questions for separate machines

1. Does the repair rate grow with the number of servers? On one machine all servers share one disk and 32 cores, so real devices cannot show it.
   It should grow up to about 43 servers, so 12, 24 and 48 small machines are the least that answers it.
2. Do 240 servers, 400 gateway processes and 3,000 disks hold 600,000 operations a second with no stall over 1 s, through failures? One machine
   reaches about 100,000. [The earlier run](scale.md#sizing) needed 8 cores for three servers. This is asked only after the same layout has passed on one machine at a light load.

3. The rehearsal ended in an election storm, on a machine whose cores the leader shared with 660 other processes. Do metadata servers with their own machines have it too?
   The storm needs the reports of 400 gateways and the registrations of 240 servers, so the cluster of the second question is also the least that answers this one.
4. Where is the limit when the load rises, how much of it is the network's, and what would bound 1,000 servers at 5 million operations a second?

The first is answered. The others take one run on 174 machines with 1,220 cores. Before it, a few machines of one core check the scripts, the real partition and the real power loss.

## Run 1

The machines could not carry the load, and the control was spoiled, so questions 2 and 4 stayed open. A second run spreads the servers and gateways over more machines,
leaves out the slowest, and injects the faults at half the rate first. That separates petal's stalls from the machines' overload.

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

**The storm is an open defect, without a test.** It was not profiled. What is known:

- At only 3,000 requests a second, the cluster uses 9.5 cores, and the machine sends 210,000 TCP segments a second. We guess that these are lease renewals on about 88,000 connections.
- The first election came 0.9 s after the rack fell silent, when only two of its servers had been bypassed. The cluster's CPU use rose to 25 cores, and the segments to 870,000 a second.
  So the reaction to the fault saturates the machine. The suspects are the gateways' relays, probes and reports.
- Each new leader starts with no registered server. Most leaders lasted a few seconds, and the epoch advanced by 1 in the first 5 s.
- The storm outlasted the rack's return and a restart of all servers, and ended by itself.

Dedicated metadata machines may never enter this state. But runs 1 and 2 show that a shortage of CPU time alone sustains it. Next: profile `measure steady rack-loss`
on an idle machine, and try an election timeout that grows while leaders are short-lived.

## Repair on 12, 24 and 48 machines

[docs/repair.md](../docs/repair.md#does-the-rate-grow-with-the-number-of-servers) has the figures and commands.

- The first attempt measured nothing: two clusters shared the metadata host's data directory.
- The report first took the time from the first to the last copied byte of a 30 s phase. That gave 80 to 103, 142 to 442 and 209 to 860 MiB/s, but included small
  catch-ups after later bypasses of slow machines. After seeing that, we changed its end to the first `ok`.
- The machines lost up to half of their CPU time to other guests, and healthy servers were bypassed several times a minute. With 12 servers, that left
  segments degraded for about 15 s, twice.
