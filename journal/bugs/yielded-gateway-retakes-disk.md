# A gateway that had yielded a shared disk returned too early, or too late

**Found by** two independent tests of the gateway. Both were regressions of [yielding](partly-cut-shared-owner.md) that no release had.

| symptom | cause | fix |
|---|---|---|
| A gateway that reached one server took the disk every 10 s, and stalled the other gateway for 5 s. | It could not know whether the leader would find it a spare, so it tried. | It pings the servers that the leader has named, and tries only if a second one answers, or if the leader counts at most two usable servers. Two threads of one server count once. |
| A gateway that was isolated for 60 s during a handover waited 48 s more. | Its pings used connections in TCP backoff, which only I/O requests replaced. | A silent member starts a path search, and other silent connections are replaced every 5 s. |

**Cost.** The leader's answer to a probe has a new field. With an older leader, the gateway tries as before.

**Open.** A gateway that reaches only one of three or more running servers does not serve, although a copy is reachable (P4). Serving would give its writes one copy
while two servers run, on its own side of the partition, and would take the disk from a gateway that reaches more. Reads cannot be exempt, because
their lease needs the whole write set. The expected failure is `OneOfThreeServersTest.KnownBugReadWaitsForASecondServer`.

**Tests.** `OneOfThreeServersTest`, `OneOfTwoServersTest` and `SharedOwnerTest.GatewayThatWasIsolatedDuringAHandoverSearchesForNewPaths`.
