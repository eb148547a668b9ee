# A network outage failed the writes of a TCP client

**Found by** two independent testers (models) of the gateway. It was a regression that no release had.

**Symptom.** After an outage of the gateway's host, an overtaken write of an open connection got `EIO`. Also, N overlapping writes of a silent client
held a `--shared` disk for 3N seconds.

**Cause.** Such a write needs proof that its connection is still open. It failed if that took 3 s, but TCP was still backing off. Each write had its own 3 s.

**Fix.** After 3 s the write leaves the order of requests, so it blocks no request, snapshot or change of owner. The connection's other unconfirmed writes follow at once.
When the client answers, it is submitted again, and needs a new proof. It fails only if the connection has closed, or after 150 s, which
exceeds TCP's longest backoff. The gateway then closes the connection instead of answering `EIO`, so QEMU repeats the write. That also covers a
connection that has no byte left for a probe.

**Cost.** The write's buffer stays allocated for up to 150 s. If it has over 2 MiB, other such writes of the disk can wait for it.

**Tests.** `SilentClientTest`, `SharedOwnerTest.OverlappingWritesOfASilentClientShareOneTimeout` and `NbdLimitsTest.UnconfirmedWriteClosesItsConnection`.
