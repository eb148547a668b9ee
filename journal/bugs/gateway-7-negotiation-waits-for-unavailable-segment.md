# gateway-7: one unavailable segment made every open of a migrated disk take 15 s

**Found by** an independent tester (a model) of the gateway.

**Symptom.** With both copies of a segment down, each negotiation of a client that is not direct took 15 s, even after the disk was no longer shared.

**Cause.** Since [W63](w63-proxy-delivers-abandoned-write.md), the negotiation waits until every segment is handed over to its gateway. An unavailable one never is.

**Fix.** It ends once the latest handover of a segment is 3 s old. A write to a segment that is handed over later closes the connection, so the guarantee is unchanged.

**Cost.** While a segment is unavailable, the first open after each change of owner takes 3 s. The gateway cannot tell that segment from one whose handover is slow.

**Test.** `test_negotiation_does_not_time_out_for_an_unavailable_segment`.
