# A hedged read that failed once was not repeated

**Found by** an independent review, from reading.

**Symptom.** One replica is silent and is not bypassed, for example without a metadata majority. The other refuses the hedge
once, or its connection is reset. A snapshot read then waited for the silent replica.

**Cause.** `SegmentReader` retried only reads on which no replica was working.

**Fix.** It also asks the replica that refused again, every 50 ms, unless that reported damage.

**Cost.** Those retries, while the first replica is silent.

**Test.** `HedgedReadTest.LostHedgeIsRepeatedWhileTheFirstReplicaIsSilent`.
