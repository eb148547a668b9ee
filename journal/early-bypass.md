# Bypassing a late server early

## Problem

Version 0.3.0 waited 230 ms for fixed timers before it bypassed a silent server. A server that stopped for
150 ms in every 200 answered each probe in time, so it was never bypassed or reported, and the worst disk's
p99 was 147 ms instead of 2. A device was judged against its own history, which cannot find one that is slow
from its start. Six separate mechanisms excluded a store.

Once a bypass needs no seal, a wrong one costs only a delta sync. The verdict can then be early and
sometimes wrong, if the number of wrong ones is bounded.

## Choices

| choice | rejected, on paper | why |
|---|---|---|
| A gateway reports, and the leader repeats the comparison. | The gateway's report alone. | One gateway with a bad link, or a hostile one, could take servers out for everybody. |
| Two verdicts: *slow* at once, *down* after the peers' probes. | One early *down*. | *Down* may drop a covering spare and leave one copy. *Slow* never does. |
| A device may take longer in proportion to its queue. | Work per busy second against the peers. | A parallel device with 100 ms of latency completes as much per busy second as a loaded healthy one. |
| | Draining the queue before the test. | It stalls the three peers too. |
| A bypassed server is tested until it passes. | It returns after a timeout. | A stuttering server would stall its disks at each return. |
| A relay is opened only after a peer has said that it reaches the target. | Relays multiplexed on existing connections. | It needs new framing and flow control, and saves handshakes only where a relay works. |
| A gateway's unanswered report shortens the election timeout by a third. | A lower `election_timeout`. | Every stall of a large cluster's leader would start an election. |

## Each change's gain

Longest stall in the simulator, with 12 servers:

| case | before | after | change |
|---|---|---|---|
| silent server | 230 ms of timers | 35 to 42 ms | the early verdict, with a report after 20 ms |
| the same | 35 to 42 ms | 31 to 37 ms | a report after 16 ms |
| silent leader and server | 350 to 700 ms for the election alone | 267 ms | the report to the followers |
| a gateway reaches one of 8 servers | 16 s | 0.35 s | asking peers on existing connections |
| a server that only the leader reaches | 3.4 s every 13 s | under 1.3 s, once | the reports continue, and each extends the exclusion |

The figures before the change in the last two rows are from the report of the fault. docs/failures.md has the
figures of real processes.

## The shortest timeout

Two clusters shared 16 virtual machines, with shortest ping timeouts of 15 and 10 ms. In 380 s they had one and
three bypasses without an injected fault. Three pauses stalled them for 76, 77 and 52 ms against 74, 74 and 51,
because the measured round trips set the timeout there. So 15 ms stayed.

## What went wrong

- **One ping does not find packet loss.** At 5% loss the server was in use for up to 2.8 s between bypasses, and passed
  its four return pings at once; p99 was 40 ms instead of 0.8. Series of 16 pings brought it under twice the steady value.
- **Bypassed servers counted towards the timeout.** Two chronic stragglers would have kept it long for every other server.
- **Four late tests in a row never came.** The queue of a loaded serial device that is 20 times slower grows faster than
  the tests end, and each test's limit grew with it. The stall was 4.1 s. No scenario showed it, because simulated drives
  were parallel; a run with rate-limited devices did. Lateness for 150 ms now suffices, and the stall is 0.3 s at twice
  that device speed.
- **An outage ended the exclusion as slow.** A slow device also exceeds `device_timeout`, and so returned untested.
- **A report of a slow store and a lost ping bypassed a healthy server**, whose link from the leader was cut. Such a
  server's peers are now asked early enough to clear it. A report of silence has no such veto, because a peer's one
  ping would hide packet loss.
- **The leader and the peers declared a server down that answered every gateway.** Once bypassed it could not reach its
  spare, so disks froze when its neighbour died. Without a gateway's report it is now only isolated, and stays current.
- **The wrong guess about a kill** was that the leader reacts slowly. It reacts within 1 ms. The kernel closes the
  sockets of an idle killed server only after 10 to 15 ms.
- **A bound of 6 s for every stall** failed 3 of about 14,000 seeds. Each had a drive with up to 400 ms per operation, in
  a cluster without a spare or under a disk that changed its owner. A sealed change still waits for a slow replica.

## Size

| | 0.3.0 | now |
|---|---|---|
| ways to exclude a store | 6 | 1 table |
| named constants of detection, exclusion and relays | 68 | 40 |
| overload limiters in that code | 12 | 7, and the budget for false alarms |

The aim was a third of the constants. The limiters that remain bound the leader's handshakes, its repeated probes,
a gateway's reports and the handshakes of a returning server.

## A server that only gateways reach

The check on 14 machines failed at `ed0aac4` with stalls of 7.9 s. A server was cut from all other servers,
one late reply bypassed it, and its neighbour then lost power. It could not reach its spare to merge.

| option | result |
|---|---|
| Count a gateway's report only after 75 ms of silence, if the leader has already lost contact | Three scenarios failed. A dead server under an idle disk missed the 60 ms bound, and a paused rack stalled 1,365 ms instead of under 500. A pause of 60 ms cannot be told from a death within 60 ms. Not committed. |
| Let the bypassed server fetch the spare's records through the owner, with signed calls (`dd52197`) | Chosen. Eight forced cases on real processes stalled for at most 1.0 s. |

## What large runs of seeds found

| commit | seeds | failed | causes |
|---|---|---|---|
| `63ade6b` | about 34,000 | 21 | Heartbeats omitted damage reports (12), re-mirroring on full drives (5), metadata recovery (3), an isolated survivor (1). |
| `ed0aac4` | 234,064 | 4 | A damaged unacknowledged write at a takeover, delayed reports of a gateway, a spare that had trimmed a generation, and peers without a first heartbeat. |
| `dd52197` | 123,100 | 3 | Stalls beside a metadata partition, which `a029a78` has too. Not fixed. |
