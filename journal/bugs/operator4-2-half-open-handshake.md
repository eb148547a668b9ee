# operator4-2: a half-open connection in its TLS handshake stalled a gateway for 30 s

**Found by** an independent tester (a model) of the operator's tools. 0.6.0 has it too.

**Symptom.** A server's kernel acknowledges a gateway's ClientHello, and then loses the socket without a FIN or RST that arrives, as when a hung machine is power-cycled.
If the gateway has no other live server, its requests waited for 25 to 32 s after the server was back. No data was wrong.

**Cause.** Every node keeps a connection that waits for its handshake, to avoid [handshake storms](../handshake-storms.md). Pings wait behind the handshake, so only the TCP keepalive, after 30 s, provoked the reset.

**Fix.** An outgoing connection sends a keepalive every 2 s until its handshake is complete. A host that has lost the socket answers with a reset. The kernel of a paused or overloaded server acknowledges it,
so no handshake is repeated. A silent host still ends the connection after 90 s. That covers every kind of node, because it is in `TlsStream`.

**Rejected.** A handshake timeout: every waiting node would queue further handshakes at a paused server.

**Cost.** One empty segment every 2 s for each waiting handshake, and eight system calls for each outgoing connection.

**Test.** `TlsStreamTest.HalfOpenHandshakeEndsSoonAndAnUnansweredOneIsKept`.
