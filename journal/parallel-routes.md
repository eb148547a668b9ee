# One routing layer that tries its routes in parallel

**Problem.** Seven classes routed around a cut, each with its own sequence of timeouts. A gateway began to search after 316 ms, and reported an unreachable
server after 1.1 s. A storage server spent 1 s on each silent route. A tunnel had to open within 0.5 s, which a slow link never did.

**Design.** `protocol/routing/` has what all roles share: `Route`, the search for a tunnel proxy, the signed call through a gateway, and `RouteRace`. A race starts its
attempts a short time apart and keeps the first that answers, so the delay before the next route no longer has to be the timeout of the previous one.
`ServerRouter` (gateway), `PeerRouter` (storage server) and `LeaderLink` only choose the candidates. `GatewayProxy` serves the tunnels and signed calls of other nodes.
`TunnelSet` stays the channel's multiplexer, and `OwnerRelay` the leader's choice of a gateway. No message changed, so nodes of 0.5.0 take part as before.

| longest request, simulated | before | after | change |
|---|---|---|---|
| a gateway's link to one server is silent | 316 ms before the search | 78 ms | The search starts at 48 ms, just after the leader would have bypassed a dead server. |
| no relay reaches it either | 1.1 s before the report | 378 ms | That, and two rounds without pauses instead of three with them. |
| a merge across a partition | 2 to 4 s | under 0.5 s | The race. |
| a tunnel on a link with 300 ms of delay | unbounded | it opens | Attempts overlap, and each has 4 s. |

The 378 ms are the 48 ms, and two rounds of 16 ms for the pings of possible relays and 150 ms for their probes. One round would save 166 ms, but its report nearly coincides with the
leader's verdict on a dead server. Two scenarios failed with it (`AdmittedWriteTest.RepairLeavesItsSpace` and one `SoleCopyTest`), so it was dropped without a diagnosis. [Failures](../docs/failures.md#stalls-on-rate-limited-devices) has the figures of real processes.

## What failed

- **A delay of 50 ms for every call between servers.** A relay then beat each direct link with a round trip above 25 ms, and whole copies ran through a metadata server.
  Over 20 scenarios with a slow link showed it. Now only a catch-up under a seal or a merge races, after 150 ms. Background repair waits for the direct route's timeout.
- **Reports only from the search.** A gateway that reached one server reported the others at different times, so the first was bypassed before the leader knew that the
  gateway was the isolated one. The link monitor now reports during a search too.
- **A search never ended** if the failover outlasted its rounds: the gateway took the dead server for an unreachable one, and probed it until its expulsion. That was so before,
  but only after 1.1 s. The leader cannot simply ignore such a report: without a peer that confirms the silence, it is the only early verdict (`SuspectedSurvivorTest`).
  The gateway now asks the leader whether the server is down.

**Cost.** A gateway whose direct link is merely slow, by over about 80 ms, now uses a relay too. At first it returned to that link every 5 s, and its requests then waited for a new search.
It now compares a ping on both routes, and returns only if the direct one is at most `suspicion_timeout` slower.
