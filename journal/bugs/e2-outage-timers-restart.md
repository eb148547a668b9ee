# E2: each change of leader restarted the timers of an outage

**Found by.** An independent test of the leader.

**Symptom.** With a restart of the leader every 10 s, a dead server was never expelled, and its data kept one
copy.

**Cause.** Only the leader held the start of the outage.

**Fix.** Every 2 s, the failure history of a store records how long it has been down, and whether it announced
its stop. A new leader that finds it down continues from there. It expels nothing before it knows every store,
so that it still sees a mass failure first. Durations are recorded because leaders share no clock.

**Cost.** One small command every 2 s while a store is down and not expelled. An election loses about 2 s and
its own duration. No command reads the new fields, so they need no feature level.

**Tests.** `NewLeaderTest.ExpulsionTimeoutSpansTerms`.
