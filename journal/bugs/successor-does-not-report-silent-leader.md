# A gateway's successor did not report a silent leader

**Found by.** Simulator seed 91 with handovers, after an unrelated change had shifted its timing.

**Symptom.** The leader paused, a storage server died, and the gateway handed over 20 ms later. A write waited 0.53 s, beyond the bound of 0.45 s.

**Cause.** Only a gateway with a session told the followers that requests wait for a silent leader. The successor had none yet, so they waited for their whole election timeout.

**Fix.** A process that suspects a server before it has found any leader reports the leader that a follower has named. That is only a hint: a follower that hears from the leader ignores it.

**The rest of it.** The same seed failed again at `64d7204b`, where the leader paused 14 ms after a handover. The successor had found the leader but not finished its registration, so it reported nothing, and the election
took 0.58 s. A gateway that suspects a server during a registration now pings the leader, and reports it if the ping gets no answer.

**Cost.** One ping for each quarter of the election timeout, while requests wait during a registration.

**Tests.** `StallBoundTest.SuccessorOfAGatewayReportsASilentLeader` and `SuccessorReportsALeaderThatFallsSilentDuringItsRegistration`.
