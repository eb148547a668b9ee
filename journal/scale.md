# What broke at 240 and 1,000 servers

docs/scale.md has the machines and the final figures. Each figure below is from one run. Several fixes
went into the same run, so their separate gains are mostly unknown; where that is so, it says so.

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
| Paxos heartbeats on their own thread, or TLS session resumption | Not built; either is the better long-term answer. |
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
does not show that these fixes alone suffice. 1,600 gateways remain unproven.

## 600,000 operations a second

A rehearsal with 48 servers on 12 machines held 15,000 operations a second on the one load machine
examined, with 80 µs of generator CPU each and a write p99 of 57 to 109 ms. The tunnel's one thread
was 69% busy. We sized for 10,000 per 3-core load machine. Wrong guess: at full size, 5 to 38% of the CPU
time was stolen. With the default failure timeouts, healthy servers were bypassed dozens of times, and
a few segments were briefly unavailable. The ten reports that we kept had medians of 22 to 60 ms,
backlogs of 50 s, and no wrong read.

Four of the 60 generators did not start; the one examined had failed with "unknown gateway". The
leader could forget a new library client between its registration command and its session. That window
is now closed, and the next run started all 60.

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

Not yet tried: skipping reports about servers that are down, admitting connections in proportion to
elapsed time instead of four per loop iteration, sealing by store instead of by segment, and choosing
no spares while servers are still registering.
