# Repair asked replaced metadata servers to relay

**Found by.** An independent review of deployments, by reading.

**Symptom.** After `metadata-server replace`, a replica that could not reach its source directly stayed `syncing` unless
a gateway carried a tunnel.

**Cause.** `PeerPool` used the addresses of the configuration file.

**Fix.** Each map update renews the node's list of metadata servers.

**Cost.** None.

**Tests.** `AdminCompletionTest.RepairIsRelayedByTheReplacementOfAMetadataServer`.
