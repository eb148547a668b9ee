# A failover took 454 ms, against a bound of 450 ms (open)

**Found by** simulator seed 45047005.

**Symptom.** Of three servers, one is off and expelled. Another is killed as the leader falls silent. Writes are answered after 452 to 454 ms (M3).

**Cause.** Not established. Before it commits a write set of one server, the new leader waits for the verdict on the third server, and then
[20 ms for a probe through the owner](bugs/slow-tunnel-leaves-one-copy.md), which is the likely excess. The seed passes without that wait, but its schedule then differs.

**Why it is open.** That wait prevents writes with one copy. Probing during the wait for the verdict was not tried. The bound is unchanged.

**Test.** `simulator_known_bug_slow_failover` expects exactly this failure.
