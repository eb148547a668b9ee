# Unanswered writes used up a TCP connection's probes

**Found by** an independent test of the clients.

**Symptom.** While a disk was throttled, one connection wrote and another sent overlapping requests. The gateway closed the
writer at its sixth write.

**Cause.** Each such write takes [one byte of the next reply](h19-probe-exhaustion.md) as a probe, and no reply came.

**Fix.** With two bytes left, a write waits for the reply to one of the writes that took the others. That reply is a proof too.
Meanwhile the write delays no other connection. The two bytes remain for changes of owner.

**Cost.** That wait.

**Test.** `NbdConnectionOrderTest.ManyUnansweredWritesOverlapReadsOfAnotherConnection`.
