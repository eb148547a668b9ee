# H16: a returned server did not merge from a spare that only the gateway reached

Found by an independent test of replication. Reads waited until the partition ended, although the gateway reached
the returned server and its spare.

- **Cause:** `OwnerPath` relays only for a caller that is itself cut from the leader. Here the source was.
- **Fix:** the spare registers through [a tunnel](h17-restart-without-leader.md), and `PeerPool` has a third path: direct,
  a metadata server's relay, then a tunnel through a gateway. It takes the tunnel only after a relay that never worked,
  or if its own session is in one.
- **Cost:** each failed path takes up to 1 s. In a tunnel, repair shares the gateway's connections with its guests.
- **Test:** `TunnelTest.ReturnedServerMergesFromASpareThatOnlyTheGatewayReaches`.
