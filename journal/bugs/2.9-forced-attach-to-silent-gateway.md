# 2.9: `disk attach --force` fenced a working owner for a gateway without a path to the leader

Found by the black-box checker: nobody was served for 13 s.

- **Cause:** a gateway counts as connected for 2 s after its last byte, so the leader committed the takeover for one that could not learn of it.
- **Fix:** before it takes a disk from another owner, the leader pings the new gateway. Without an answer the command retries, and the owner
  keeps serving. A gateway that reaches a storage server answers through [a tunnel](h17-restart-without-leader.md).
  One that fails after its answer is like any owner that fails.
- **Cost:** one round trip per forced takeover.
- **Tests:** `TunnelTest.ForcedAttachToAGatewayWithoutAnyPathLeavesTheOwnerServing` and `ForcedAttachToAPartitionedGatewayWaitsForItsTunnel`.
