# H19: healthy TCP connections were closed when many began to write

**Found by** an independent test of NBD.

**Symptom.** Of 16 connections that sent their first writes together, up to half were closed.

**Cause.** Each connection that became a writer outdated the probes of all others, and a reply has only seven bytes
that can serve as probes.

**Fix.** `ConnectionFence` replaces `PeerProbe`; see [W4](w4-abandoned-writes.md). A probe covers every request that
arrived before it, whenever that request is submitted. An overlapping request that arrives later waits for the probe,
for up to 1 s. A write therefore needs one probe, unless its client's host is silent for longer than that.
Segments that are handed over one by one within a round trip could exhaust the bytes too, so only one probe is
outstanding (`reply_stream_test.cc`).

**Cost.** That wait, normally under 40 ms. The reply after a probe is a structured one if the client negotiated those,
which the specification allows for every command.

**Test.** `NbdConnectionOrderTest.AllConnectionsWriteOneBlockTogether`.
