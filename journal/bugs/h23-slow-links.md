# H23: slow links restarted transfers, or kept a server in use

**Found by** an independent test of deployments.

**Symptom.** An import over 20 Mbit/s sent its data again and again. A server on 10 Mbit/s was bypassed only briefly.

**Cause.** A server is silent while a long frame is still arriving, so the gateway replaced the connection and lost that
frame. And an idle slow link answers short pings in time, so the server passed its recovery tests.

**Fix.** The search for another path pauses while TCP acknowledges parts of the backlog, and for 5 s after the last
part. Each recovery test of a server ends with a ping of one stripe, which is compared with its peers like the others.

**Cost.** A link that fails during such a transfer is replaced up to 5 s later. A bypassed server stays out while
256 KiB in each direction take over 15 ms and four times as long as for its peers, and is expelled after the usual timeout.

**Tests.** `DegradedPathTest.SlowUplinkSendsAWriteOnce` and `SlowServerReturnsOnlyWithItsBandwidth`.
