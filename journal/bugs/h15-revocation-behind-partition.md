# H15: any revocation made a server that was cut from the metadata servers unusable

Found by an independent test of the leader. After an unused credential was revoked and a neighbour was killed,
writes waited although the gateway reached a copy.

- **Cause:** a revocation replaces the key that signs views and relayed calls. The cut server kept the old key and refused both.
- **Fix:** the server keeps its session in [a tunnel](h17-restart-without-leader.md), and gets the key and the revocation like any other.
  Keeping the key was rejected: a revoked server knows it, and the cut server would still accept the revoked credential.
- **Cost:** that of tunnels.
- **Test:** `TunnelTest.PartitionedServerGetsTheViewKeyOfARevocation`.
