# 3.1: nodes accepted revoked credentials

**Found** during development, as a limit of the design.

**Symptom.** A restarted gateway connected to a metadata server that it had known to be revoked. A storage server that
only other storage servers reached never learned of a revocation.

**Cause.** A gateway kept the list only in memory. Only gateways carry a server's tunnel to the leader, and the only one that
is connected may be the revoked one.

**Fix.** A gateway writes the list to its `state_directory`, and loads it before its first connection. A server without a
session asks a random peer for a tunnel every 5 s, fetches the list and stores it. Passing the list from peer to peer was
rejected, because a storage credential could then revoke any other. Letting servers carry whole sessions would have changed
which servers count as isolated.

**What remains.** A node that gets no message from the leader's side cannot tell a revocation from an outage of the metadata
servers, in which P8 requires it to serve. A node that missed the revocation of a metadata server follows it if no other member
answers within 100 ms, until one does: `MissedRevocationTest.KnownBug...`. Requiring a majority's answers would stop a node that reaches only
the real leader, and a revoked server can name other members.

**Second fix.** Every metadata server now adds the revocations that a node lacks to its answer about the leader. The node asks all members
again periodically, and waits up to 100 ms for a majority's answers before it registers. `MissedRevocationTest` shows both.

**Cost.** A gateway thread waits for one flush at each new revocation. Without a leader, each storage thread makes one TLS
handshake every 5 s. The protocol has a new request.

**Tests.** `test_restarted_gateway_refuses_a_revoked_metadata_server` and
`AuthorizationTest.ServerThatReachesOnlyStorageServersLearnsOfARevocation`.
