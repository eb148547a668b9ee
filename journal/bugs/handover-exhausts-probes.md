# One change of owner closed a healthy TCP connection

**Found by** an independent test of the clients.

**Symptom.** With slow drives, a quarter of the handovers of a `--shared` disk closed the new owner's NBD connection, and failed its writes.

**Cause.** Each segment has its own handover time, so successive writes each needed a new probe. A reply has five bytes for probes, as in
[H19](h19-probe-exhaustion.md), and the sixth write counted the connection as closed before the first had completed.

**Fix.** That write waits for the next reply, whose acknowledgement is a proof too. The wait ends 10 s after the last probe, because one
write may have used all probes, and then no reply would come.

**Cost.** In that case the connection is closed up to 10 s later than before.

**Left.** It is still closed if none of its requests completes in those 10 s (`KnownBugConnectionClosesIfNoReplyFollows`).

**Test.** `ExhaustedProbesTest.NextReplyConfirmsAFurtherWrite`.
