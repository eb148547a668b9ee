# A network outage failed the writes of a TCP client

**Found by** two independent tests of the gateway. It was a regression that no release had.

**Symptom.** After an outage of the gateway's host, an overtaken write of an open connection got `EIO`. Also, N overlapping writes of a silent client
held a `--shared` disk for 3N seconds.

**Cause.** Such a write needs proof that its connection is still open. It failed if that took 3 s, but TCP was still backing off. Each write had its own 3 s.

**Fix.** After 3 s the write leaves the order of requests, so it blocks no request, snapshot or change of owner. The connection's other unconfirmed writes follow at once.
When the client answers, it is submitted again, and needs a new proof if an overlapping request or another owner came first. It fails only if the connection has closed, or after 150 s, which
exceeds TCP's longest backoff. The gateway then closes the connection instead of answering `EIO`, so QEMU repeats the write. That also covers a
connection that has no byte left for a probe.

**Regressions**, found by an independent test of this fix:
- Such writes still counted as requests at the storage servers, so a saturated gateway kept the disk's other connections waiting for 148 s. They no
  longer count, nor toward the disk's long writes, within 128 MiB (`NbdLimitsTest.SuspendedWritesBlockNoOtherConnection`).
- Every new submission needed a new proof, which never arrived in time behind 4 s of queued replies. It is now needed only as above, and may take twice as long as the
  last one, up to 10 s. The 150 s no longer start again (`SlowClientTest`).

**Cost.** The write's buffer stays allocated for up to 150 s, and `status` does not report it. A client that has answered late can delay overlapping requests for 10 s.

**Tests.** `SilentClientTest`, `SharedOwnerTest.OverlappingWritesOfASilentClientShareOneTimeout` and `NbdLimitsTest.UnconfirmedWriteClosesItsConnection`.
