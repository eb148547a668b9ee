# 2.2: a server that only gateways reached could not merge during a change of owner

Known from the review of dd52197. After the neighbour failed, the disk waited until the partition ended.

- **Cause:** the merge went through the segment's owner, and a new owner needs the merge first.
- **Fix:** any gateway carries [a tunnel](h17-restart-without-leader.md), since it cannot read it. A gateway that waits for
  ownership connects to the disk's servers, bypassed ones too, so that they can ask it.
- **Cost:** that of tunnels.
- **Test:** `TunnelTest.BypassedServerMergesDuringAChangeOfOwner`.
