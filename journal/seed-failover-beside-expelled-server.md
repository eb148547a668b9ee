# A failover beside an expelled server exceeds its bound (open during an upgrade)

**Found by** simulator seed 45047005 of 0.5.0, with 454 ms against 450 ms. A seed's schedule changes with the code, so scenarios have replaced it.

**Symptom.** Of three servers, one is off and expelled. Another fails as the leader falls silent. The simulated latency of a write, in ms:

| failure | feature level | bound | round trip of 0.1 to 0.3 ms, 10 trials | 1 to 5 ms, 60 trials | 5 ms, 10 trials |
|---|---|---|---|---|---|
| kill | 3 | 450 | 385 to 432 | 366 to 556; 2 over the bound | 561 to 602 |
| kill | 2 | 450 | | 372 to 613; 3 over the bound | |
| silence | 3 | 630 | 358 to 418 | 366 to 611 | |
| silence | 2 | 630 | 899 to 935 | 882 to 1,120 | |

**Causes,** from the code and these times:
- Before it commits a write set of one server, the new leader waits for its verdict on the third server. If no peer has registered when it asks for a confirmation,
  the probe needs a second round, which adds about 170 ms.
- At level 2, it also probes the expelled server through the owner, because a gateway of 0.5.0 does not hold writes itself. That adds 500 ms.

**First attempt.** Both waits prevent writes with one copy. The leader now asks a peer as soon as one registers, which lowered the last column to 388 to 458 ms.
The rest is about 250 ms of election, the registration, and the peer's probe of 150 ms. The bounds are unchanged.

**Fix at level 3.** A new leader does not wait for an expelled store whose outage its predecessor recorded. The owner pings that server,
and holds its writes if it answers.

**Why it is open at level 2.** A gateway of 0.5.0 holds no writes, so only the leader's wait prevents one copy.
A leader that was elected during the outage has no gateway's report, and so counts the expelled server as isolated.
While only two servers are up, it now probes that server every second, so the wait remains only if the leader fails at the same time (seed 78 at level 2).

Seed 9001447 at level 2 and `15fa371f` is this defect. Of its three servers, `storage-0` has been off and expelled for 45 s when `storage-1` and the leader lose power.
The new leader declares `storage-1` down after 371 ms, and has committed no bypass at the bound of 630 ms. Without the wait for that server in `Sealer::MayOwnerReachMember`, the same schedule answers the write after 376 ms.

**Tests.** `last_server_failover_test.cc` has an expected failure, and checks the bounds at level 3.
