# The last server of a failed rack stalled requests for up to 1 s

**Found by** a scenario test, after the fix of [W3](w3-damaged-last-batch.md) had shifted its schedule. It had failed with 2 of 16 seeds before that fix.

**Cause.** A gateway's pause after a report is quadratic in the number of reported servers. Its first report of one more server waited for that pause.

**Fix.** The pause before a new suspicion is linear in that number.

**Test.** `PausedRackTest.GatewayKeepsItsConnectionsAndNoHealthyServerIsBypassed`, which then passed with 32 of 32 seeds.
