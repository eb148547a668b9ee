# An overloaded server was bypassed while it reconnected to the leader

**Found** in the work on 0.5.0. Commit `c029713` names no finder.

**Symptom.** A server that still answered its gateway was bypassed.

**Cause.** While the server had no session with the leader, a report of a slow store counted as one of silence. The leader then asked the
peers too late to learn that the server answers.

**Fix.** `Probe::answers_gateway` records such a report with or without a session.

**Test.** The commit adds none. `RateLimitedStragglerTest.OverloadAndABadLinkFromTheLeaderCauseNoBypass` combines both faults.
