# A server that one gateway reached was never re-mirrored for the others

Found by an independent test of tunnels. A storage server was cut from all nodes but one gateway. The segments of another
gateway stayed `offline`, `current`, `spare` beyond the expulsion timeout, and froze when the survivor failed.

- **Cause:** evacuation and expulsion need an outage, which the tunnel ends. Nothing followed from a lasting `kUnreachable` exclusion.
- **Fix:** `PlanRemirroringForOwner` lets the spare copy everything once a home has been unreachable for the re-mirroring delay, and at once if
  the owner reaches no current replica. The slots stay, so the server gets its replicas back after the partition.
- **Cost:** a third replica until then, and the spare stops covering while it copies. A new leader, or a new session of the gateway, restarts the delay.
- **Tests:** `UnreachableServerTest.SegmentIsRemirroredAfterTwoMinutes` and `SegmentIsRemirroredAtOnceIfTheOwnerReachesNoCurrentReplica`.
- The stall of 3.3 s at the start of the partition is [another bug](return-delays-next-bypass.md).
