# Handshake storms

docs/scale.md has the machines and the final figures. Each figure here is from one run.

Two 1,000-server runs left two puzzles: running servers were declared down 48 times when a rack
returned and 43 times in a cold start, and one load machine never finished.

## The load machine that did not finish

We feared a request that never completes. The saved host records show something else.

| run | that machine's record |
|---|---|
| first | 1.1 to 1.7 of its 4 cores were stolen in the last 12 s. Its petal CPU and traffic had returned to normal. We infer a slow read-back; no log was saved. |
| second | After the cluster was healthy it used 1.4 cores instead of 0.4, retransmitted 2,500 segments a second instead of 3, and 45 s later still logged silent servers on many hosts. |

So in the second run the machine was in congestion collapse: delay caused timeouts, timeouts caused
new connections and relays, and their handshakes caused delay. That is an inference, because
`petal bench` did not say what it waited for. Now it does, and in the next large run all 585 saved
warnings from after the leader's work named one storage machine, which was in the same state. Every
request of that run completed, and all its load machines finished.

## A small cluster with the same storm

What matters is the connections for each machine, not the number of servers. 60 servers and 700
gateways on six machines reproduce it in two minutes. Each row adds to the one above.

| version | running servers declared down | 20 killed, s | they return, s | cold start, s | disks taken from running gateways |
|---|---|---|---|---|---|
| 0.2.0 | at least 98 | 9.8 | 7.7 | 16.2 | 366 |
| handshakes limited to a third of the time; probe timeout starts at the send; at most 32 replaced connections at once; no key for a refused connection | at least 63 | 16.3 | 11.2 | 20.9 | 721 |
| half of the time; a queued handshake is kept; longer probes under overload; a new leader waits 20 s for owners | 0 | 3.4 | 6.8 | 13.5 | 0 |
| a returning server rejoins one gateway at a time | 0 | 3.0 | 1.2 | 14.6 | 0 |
| in 32 groups; no report of a server that queues the handshake | 0 | 3.1 | 1.3 | 15.1 | 0 |

The times are the longest request; a cold start includes 5 s of outage. In the first two rows the
storm had not ended when the servers returned. Changes that share a row were not measured alone.
A single server's return stalled requests for 553, 52 and 618 ms in 0.2.0, and for 30, 43 and 46 ms
with the gradual rejoin.

## What the large run added

With the last row's version, no server was declared down at the rack's return, and 4 in the cold
start. But two of our own changes did harm:

- Longer probes applied to the whole cluster. Two machines with half of their CPU stolen probably
  kept them long, and a paused server stalled requests for 3.1 s instead of 0.8, although another stall overlapped it. They now apply to
  the slow servers' host, or to all if a tenth is slow.
- We had stopped bypassing an overloaded server for gateways that cannot reach it. Nothing then took
  load off one saturated machine: it sent 75,000 TCP segments a second instead of 30,000, and
  requests waited for up to 91 s. False verdicts had done that job by accident. We reverted it.

The loop that sustained it: once the round trip exceeds the silence timeout, each request makes its
gateway open a relay, and the late reply resets the link, so the next request does it again. The
timeout now follows the replies' latency, as TCP's does. With one storage machine of 2 cores:

| version | cold start, longest request, s | connections given up as silent, on one load machine |
|---|---|---|
| the large run's | 32.5, 19.2 | 6,399; 268 |
| with the latency-based timeout and the bypass | 22.7, 19.8 | 1,315; under 680 |

Only the first run of the old version showed the collapse, and in a milder form, so two pairs of runs
do not prove the cure. The bypass has a cost: about 2,700 of them
instead of 279, and a second stall of 2 to 4 s when they all end 10 s later.

## The large run, repeated

We repeated it once with those three fixes and the other changes up to `c85aee8`, with the same shape,
timeouts and load. The machines were new, and the schedule was shorter and had no leader faults.

| | `a6c692a` | `c85aee8` |
|---|---|---|
| most stolen CPU time on a storage machine, of 4 cores | 2, on two machines | 0.7 |
| three pauses, longest request, ms | 1,355, 3,122, 814 | 802, 773, 640 |
| a rack is killed; it returns, s | 1.9; 6.3 | 4.9; 4.0 |
| cold start, from the restart: segments active; last stall ends, s | 40; 88 | 43; at most 52 |
| servers declared down in the cold start | 4 | 49 |

No machine stayed saturated: 50 to 60 s after the restart, the busiest storage machines sent 32,000 TCP
segments a second. But less CPU time was stolen, so the gain may be the machines' and not the fixes'.

Two figures are worse, and we know the cause of neither. The rack's stall is back in the range of the
emulated runs, 3.7 to 4.5 s, so 1.9 s was not typical. The 49 verdicts came 2 to 8 s after the restart.
We did not save those servers' logs, and cannot tell whether they had finished starting.

Creating the disks took about 55 s instead of 40, so the load began only 0 to 3 s before the first
kill. The figures without a fault are therefore from the run's last 11 s.

## Wrong guesses

- That bounding the handshakes of a loop iteration would cure the false verdicts. Alone it made the
  stalls worse: connections waited longer, so gateways replaced them by relays. The old limit did
  have a fault, since it grew with the iterations that the handshakes themselves lengthened.
- That a budget of replaced connections for each gateway would be enough. It bounds a gateway whose
  own network stalls, but not 1,600 gateways with five links each to one machine.
- That not reporting a server while it queues the handshake would end the bypasses after a cold
  start. There were 143 before and 273 after; relayed attempts still report it.

## Not built

TLS session resumption would not survive a server's restart. A limit on a gateway's own handshakes
would count its queue as the servers' silence; one gateway has about 230 connections, and only the
benchmark puts 25 gateways on a thread.
