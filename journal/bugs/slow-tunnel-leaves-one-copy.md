# Writes got one copy when a tunnel took over 3 s

**Found by** a review of the promises, which listed the case as a limit of P7.

**Symptom.** The only possible second member is cut from the metadata servers. The gateway reaches it, but its tunnel is late, and writes are
acknowledged with one copy. A spare or home that was serving was dropped in the same way, also under a new leader.

**Cause.** The leader took the lack of a tunnel for proof that the gateway does not reach the server.

**Fix.** Before it commits a write set of one server, it pings each such store through the owner, and waits for as long as one has answered in the
last 3 s. A dead server does not answer, so two dead servers of three freeze no disk. A bypass waits without a seal, so a member that still serves
the owner keeps taking writes.

**Cost.** Requests wait for the tunnel. A round trip of over 250 ms exceeded the tunnel's timeouts, until [attempts overlapped](../parallel-routes.md) (`TunnelOpensOnASlowLink`).

**Open.** A server that was silent until its expulsion gets only 20 ms for its first answer (`KnownBugSlowExpelledServerLeavesOneCopy`). The leader cannot tell it from a
machine that has been off for long, and a full wait breaks the simulator's limit of 75 ms for a failover. Gateways could contact expelled servers in advance; that was not built.

An independent test of this fix found three more cases on real processes:
- Requests, reads too, also wait if the gateway keeps its session with the leader but can open no new connection for the tunnel. Before, they had one copy after 3 s.
  The fix stays, since a wait loses nothing.
- A server that was killed and has started in its partition counts as dead, and answers no probe. Writes had one copy for 0.3 to 0.5 s
  (`KnownBugOneCopyBesideAServerThatStartedInItsPartition`).
- The gateway searches no relay to a possible spare, so writes keep one copy (`KnownBugOneCopyBesideAServerThatNeedsARelay`).

The last two are older than the fix. Both need gateways to open paths to possible spares in advance, which was not attempted.

**Tests.** `TunnelledSpareTest.WriteWaitsForALateTunnel` and `WriteWaitsForAServerThatWasSilentUntilItsExpulsion`, `IsolatedSpareTest`, and
`NewLeaderTest.WritesWaitForAServerThatOnlyTheGatewayReaches`.

Three tests passed only through one copy beside a server that the gateway reached. A review noted that two of them asserted only progress,
so the fix trades P4 for P7 there; `KnownBugReadWaitsIfTheTunnelFails` keeps that case. They now cut that path too, with the same limits:
`WritesWaitOnlyBrieflyForAServerThatTheLastLeaderKnewToBeDown`, `WaitForATunnelDoesNotReadmitTheSpare`, and, until the bypass,
`ExpelledServerIsReportedAsBackBeforeItServesTheOnlyCopy`.
