# Elections repeated for minutes after a rack fell silent

**Symptom.** 240 servers, 400 gateways and the metadata servers shared a busy 32-core machine. After a rack of 40 paused, there were about 185 leaders in
8.6 minutes, and a request took 522 s. No read was wrong. [The fleet run](../fleet.md#the-rehearsal) has its figures.

## Cause

Our first guess was that each new leader's registrations delayed its heartbeats. That happens, but it was the smaller part. In one reproduction a single
leader lasted for 26 s after the fault and got nothing done: **the gateways' reaction to silence took all CPU time, which made healthy servers silent too.**
The five metadata servers together got 0.1 core.

The reproduction is [the recipe](#recipe) at half its size: 120 servers of 4 devices, 200 gateways, 1,500 disks and 1,500 requests a second, all confined
to 8 cores of a shared machine, of which the steady state needs 3.7. Temporary counters in `Channel` gave these rates a second, about 20 s after the fault:

| message | steady | in the storm | why |
|---|---|---|---|
| probes, gateway to server | 0 | 30,000 | Each silent link had its own path search, with three probes a round. |
| padded pings between servers | 0 | 10,000 | one for each probe |
| TLS handshakes of storage servers | 0 | 800 | The probes reached every pair of servers. |
| pings, gateway to server | 450 | 30,000 | Each round pinged up to 64 neighbours. Each late lease renewal caused a ping, and each stuck segment four a second for each replica. |
| forwarded announcements | 0 | 150,000 (seen after the first fixes) | Without a leader, every node repeated 512 a second. |

All of these grow with gateways times servers. Two more defects kept the cluster from using a slow leader:

- The election timeout was fixed. A leader whose loop took longer was replaced, and so was each successor.
- A node ignored the leader's answer to `find_leader` if it came after the round's timeout of at most 2 s.

## Fix

| change | effect in the reproduction, each added to those above |
|---|---|
| none | Three runs on 6 or 8 cores. None had recovered when it was stopped, 45 to 170 s after the fault. |
| Only a sample of a gateway's searches probes: 8 at once, then 2 a second. The others follow once one finds a route. A round pings 8 neighbours. | 1,100 probes a second. Leaders got 10 to 20% of a core, but 29 elections followed in 80 s. |
| The election timeout doubles whenever a running leader or candidate is displaced, except the first time. A lease renewal stands for a ping. | 4 elections, but no recovery: no node could register with the last leader. |
| The servers of stuck segments are pinged in turns. A node with many connections forwards 16 announcements a round. Late claims of leadership count. | It recovered, with 4 elections and a longest request of 19 s. |

The displaced member reports the false timeout itself, because only it knows that it was running. So a crash never lengthens the timeout, and nor does a single pause.
We rejected a heartbeat thread: the followers' loops stall too, and it would keep a leader whose loop hangs.

Two further changes were measured in other ways:

| change | effect |
|---|---|
| A node's timeouts for its session, and for a tunnel, grow by twice its recent round trip to the leader. | In the simulator, with a leader that stalls for 2.5 s at a time, a bypass took 7.6 s instead of 45 s. With 4 s it took 25 s instead of over a minute. With 8 s it still takes over a minute. |
| In a long outage, all segments of a gateway retry at the same instant. | A power loss of 10 s, at a quarter of the size on 4 cores, one run each: 89,000 TCP segments a second instead of 130,000, and a longest request of 56 s instead of 63 s. |

**At full size,** on 20 shared cores and without the last change, the rack's loss caused 2 elections, and the CPU use was back at its steady level after 12 s. That run has no latencies, because we stopped it.

**Tests.** Without the fix, `ElectionTest.ElectionsEndWhileEveryLeaderStalls` has 167 leaders, and the gateway of
`StormTest.SilentRackAddsLittleTrafficWhileTheLeaderIsLate` sends 7,262 requests instead of 745. `RetriesOfALongOutageShareTheirPackets` has 3,838 instants of sending instead of at most 30. See also `SlowLeaderTest`.

## What remains

**A cold start on one saturated machine is still slow.** The full-size run had not recovered 70 s after its servers were started, with 5 leaders in that time. The benchmark had
restarted only 207 of the 240 servers, which confounds it. The half-size run had not recovered after 45 s. Neither was repeated with the last change.
Gateways used over half of the cores: first for up to 125,000 refused connections a second, and then for refused lease renewals. Each of the 88,000 connections also needs a handshake.

The probe budget has a cost: while dozens of a gateway's servers are silent and none has a route, one more server that a relay would reach waits for its turn, at two a second.
It is reported to the leader meanwhile.

## Recipe

It needs 50 GB of memory, and `petal` in `PATH`.

```sh
{
  echo metadata 5 -
  for rack in 1 2 3 4 5 1; do echo storage 1 rack-$rack; done
  printf 'storage %s rack-%s\n' 40 0 38 1 39 2 39 3 39 4 39 5
  printf '%s\n' 'joining 20 rack-6' 'gateway 400 -' 'load 4 -'
} | sed 's/^/127.0.0.1 /' >hosts
export PYTHONPATH=bench
mkdir /dev/shm/fleet
python3 -m fleet prepare hosts --data-directory /dev/shm/fleet --device-size 64M --allocation sparse
python3 -m fleet measure steady server-loss double-loss growth pauses leader-loss rack-loss power-loss \
    --rate 3000 --setup-seconds 70 --bench-arguments "--copies 3 --disk-size 8M --working-set 1M
    --sweep-depth 4 --hot-share 0.4 --zipf 0.9"
python3 -m fleet run 0:kill:all
python3 -m fleet report
grep -c 'info: leading at' fleet-run/metadata-*.log
```
