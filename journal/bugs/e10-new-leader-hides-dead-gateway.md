# E10: a new leader hid a dead gateway for 20 s

**Found by.** An independent test of the operators' commands.

**Symptom.** After a change of leader, severity was `none` beside a dead gateway.

**Cause.** `AddGatewayProblems` skipped every gateway that had not registered in the first 20 s of a term.

**Fix.** It skips such a gateway only while registrations wait in the queue of the leader.

**Cost.** `status` can show `gateway_down` in the moment between an election and the registration, as it shows
`degraded` for servers. Events and alerts need 4 s and 30 s.

**Tests.** `NewLeaderTest.DeadGatewayStaysReported`.
