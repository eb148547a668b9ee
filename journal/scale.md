# What broke at 240 and 1,000 servers

docs/scale.md has the final figures for 1,000 servers, and had those for 240 until `c88fc648`. Each figure below is from one run. Several fixes
went into the same run, so their separate gains are mostly unknown; where that is so, it says so.

[Leader scalability](leader-scalability.md) continues this page, and supersedes what it says about
`election_timeout`, the limits on reports, cold starts, the loss of a rack and rejoin delays.
[Handshake storms](handshake-storms.md) continues it for reconnecting and relays.

The common cause: a TLS handshake costs a server about a millisecond, and every timeout was answered
by a new connection. Overload caused timeouts, which caused handshakes, which kept the overload going.

## The search for a leader never ended

With 1,000 servers on one overloaded 32-core machine, the leader changed three times in six seconds,
and then `status` reported that 0 of 5 metadata servers answered. Every round of the search opened
five connections and dropped them after 100 ms to 2 s.

- The search now keeps its connections between rounds, and replaces a silent one after 0.5 to 6 s.
- A new leader probed all 1,000 unregistered servers at once. It now starts 32 probes per tick.
- `petal bench` searched for the leader for each of its 25,000 requests. It now keeps a connection.

Wrong guess: that these would suffice. On separate machines with 1,600 gateways, leaders still lasted
only seconds. In one, handshakes took 50% of the time, and closing the sessions after losing
leadership took 10%. We infer that single iterations of the event loop exceeded the election timeout.

| option | outcome |
|---|---|
| Run timers between completions | Not built. It breaks the rule that ready I/O is delivered before a timer, on which failure detection relies. |
| Paxos heartbeats on their own thread, or TLS session resumption | Not built. Kept connections and bounded iterations later made them [unnecessary](leader-scalability.md#options-not-taken). |
| `timing.election_timeout`, which scales every timeout that involves the leader | Chosen. With 3 s, no log that we examined had an unplanned change of leader, even under saturation. |

The default stays 350 ms, because a silent leader is replaced only after that time.

## Creating disks

One creation per Paxos round gave 21 to 25 disks a second. The leader now places up to 24 waiting
disks against a tentative placement and commits them together: 70 a second with 1,600 gateways, and
115 with 400, including attachment. `disk list` examined all 400,000 segments, and now examines only
those of affected disks; it was not timed before.

## One overloaded gateway machine saturated the leader

Three processes with 44 gateways each logged 579,358 lost connections. A long iteration of their own
event loop counted as the servers' silence, so they dropped every link, and the handshakes kept the
iterations long. Their reports took 46% of the leader's time, 36 points of it in scans of their
segments. Tree lookups for disk usage took another 16%.

- A gateway no longer counts the lateness of its own timer as silence.
- The leader handles 8 unreachable servers per gateway and second, and uses hash tables for heartbeats.

The next run was stable at 0.45 core. It also had 400 gateways instead of 1,600 and a 9 s lease, so it
does not show that these fixes alone suffice. Later runs had 1,600 gateways.

## 600,000 operations a second

The first attempt put two servers on each 3-core machine. At 560,000 its backlogs reached 50 s. At
300,000, with longer timeouts, the write p99 was 97 ms and one load machine fell 49 s behind. We blamed
stolen CPU time without a control. Four of its 60 generators also did not start, because the leader
could forget a library client between its registration and its session; that is fixed.

### Sizing

We wrote the control (`bench/tcp_echo.cc`) and the host monitor, and rehearsed on 16 to 18 machines.

| storage machines | operations a second for each server | control's write p99 | petal's | longest stall of a real-time thread |
|---|---|---|---|---|
| 1, 2 and 4 cores, one server a core | 630 | 13, 15 ms | 17, 22 ms | 11 ms |
| | 1,260 | 14, 18 ms | 45, 71 ms | 30 ms |
| | 2,100 | 23, 27 ms | 252, 285 ms | 31 ms |
| 8 cores, three servers | 1,250 | 17 ms | 11 to 16 ms | 4 ms |
| | 2,500 | 20 ms | 14 to 21 ms | 3 ms |
| | 3,750 | 24 ms | 21 to 33 ms | 4 ms |
| 8 cores, four servers | 2,500; 3,750 | | 28; 48 ms | 2; 6 ms |

Wrong guess: that many small machines would carry more, since each has its own tunnel thread. A machine
of 1 or 2 cores never got beyond about 75% busy, and from about 65% it stalled for 10 to 40 ms at a time.
We infer a CPU quota that also pays for the host's work on its behalf; the 3-core machines of the first
attempt probably hit it too. At saturation the small machines carried 2,600 to 2,900 operations a second
for each core, with backlogs of seconds. We chose 8 cores for three servers, which leaves half idle.

### Causes of the tail

| candidate | finding |
|---|---|
| the network path | The largest part: the control has 46 of petal's 60 ms at 600,000. Its p99 was under 10 ms in one step only, at 15 servers and half the load. |
| requests for one block | **Ours, and it fed itself.** See below. |
| reconnecting after silence | **Ours, and it fed itself.** See below. |
| the prewrite | Ours, in the benchmark. With 16 requests of 256 KiB for each thread, the read-back of a rehearsal made probes time out. `--sweep-depth 4` was used afterwards; its effect was not measured alone. |
| the disk | Small: a flush p99 of 3.5 ms on the median machine. |
| retransmissions | Under 1 in 4,000 segments on the median machine. No UDP datagram was dropped. |
| TCP congestion control | CUBIC in place of the machines' BBR: the control's p99 was 15 against 13 ms at the lowest rate, and 42 against 37 at the highest. Left alone. |
| the disk's I/O scheduler | `none` in place of `mq-deadline`: 19 and 20 ms against 14 and 21. Left alone. |
| lease renewals | Wrong guess. They go out in one burst each second. Checking 15 times a lease and renewing as late as possible gave 21 and 20 ms against 14 and 19. On throttled machines it gave 124 and 90 against 214 and 176, but sent 5% more segments at low load. Not kept. |
| hedged reads | Not measured. They are limited to one read in twenty. |

**Requests for one block.** In a rehearsal every generator's longest stall was on one of its hot disks,
with backlogs of up to 2,278 requests while its threads were under 40% busy. The most popular block of
an 8 MiB working set gets 8.3% of a disk's requests, 67 a second on a hot disk. Each took its own
round trip, so above a latency of about 30 ms its queue grew until it filled the disk's depth. That
probably also explains the 49 s. Sharing the round trip lowered the worst disk's p99 from 671 and
1,107 ms to 285 and 277 ms at the same load. That first version had a bug; [hot blocks](hot-blocks.md)
describes it and its replacement, which the large run used.

**Reconnecting.** The stall when a paused server resumed (480 to 620 ms) was longer than that of the
pause (330 to 400 ms). Every gateway had closed its connection, so the server returned to 238 TLS
handshakes, stayed silent for over 310 ms, and lost many of the new connections too. A gateway now
keeps a silent connection for 30 s, and uses it again if it answers first. With 270 gateways on one
loaded machine, in three alternating runs of three pauses, the stall after a resume fell from 271 to
724 ms to 22 to 113 ms.

### The large run

The rule for screening was fixed beforehand: leave out the machines with the most stolen CPU time during
12 s of the control. It lowered the control's write p99 from 231 to 46 ms, at the same rate
for each machine. Wrong guess: that this would last.
The worst storage machine of the run had 0.09 core stolen during the screening, and 3.2 four minutes
later. Every machine also sent a datagram to every other each 10 s, because this network delays the
first packet after 30 s of silence.

Each longer stall that we could attribute involved such a machine, but two weaknesses are ours:

- A slow server passes a probe as soon as it has no load, and is slow again once it rejoins. The rejoin
  delay should end this. Our 15 s `expulsion_timeout` capped it at 7.5 s, and the new leader started
  again from 0: three servers were bypassed 15 times in the 9 s after the election. The global state now
  [keeps the count of failures](leader-scalability.md#rejoin-delays).
- A gateway whose own network stalls gives up all its connections, and tries relays: 1,508 in one second
  in a rehearsal. We do not know whether this prolonged the stalls of the two slow load machines. A gateway
  now replaces at most 32 connections at once.

## Cold start

With the gateways running, the leader stayed saturated for the 100 s that we waited: 30% in gateway
requests, 10% in choosing spares for servers that had not yet registered. With the gateways paused it
took 72 s. Resuming all 400 gateways within 12 s then made the leader unreachable again.

Wrong guess: that the gateways' reports of suspects were the cause. With a limit of 8 per gateway and
`suspicion_timeout`, `status` still got no answer for the 70 s that we waited.

## Losing a rack

Killing 40 servers stalled requests for up to 27 s. With the limit on reports, the leader was still
saturated and left `status` unanswered for two polls; we did not collect that run's latencies. Its
profile is flat: 17% in scans for unreachability reports about servers that were already down, 16% in
examining and sealing segments, and 8% in `status`.

We had four ideas then:

| idea | state now |
|---|---|
| Skip reports about servers that are down. | Built. They cause no scan, and no report does while the leader has a backlog of segments. |
| Admit connections in proportion to elapsed time, instead of four per loop iteration. | Built; see [handshake storms](handshake-storms.md). |
| Choose no spares while servers are still registering. | Not built as a rule. Registrations now come before the examination of segments. |
| Seal by store instead of by segment. | [Not built](leader-scalability.md#options-not-taken). It changes the replication protocol and its model. |

Without the last, the loss of a rack still stalls requests for 2 to 5 s.
