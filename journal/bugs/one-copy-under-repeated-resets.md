# A write got one copy while connections kept being reset

**Found by** simulator seed 410439 at `a12b7915`.

**Symptom.** Each connection is reset several times a second, and the leader declares the only second server down. That server still
answers some of the gateway's pings, yet the gateway acknowledges a write with one copy (P7).

**Cause.** Only the answer to `check_devices` refuted the leader's verdict, and no such call survived. A reset did hold writes, but
only until the next message arrived on a new connection.

**Fix.** A recent message refutes the verdict too, for the usual 2 s.

**Test.** The seed passes with this change alone, on the same schedule up to that write. `SoleCopyTest.AnsweredPingRefutesTheLeadersVerdict` fails without it.
