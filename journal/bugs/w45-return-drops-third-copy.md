# W45: a server's return during its re-mirroring dropped a healthy replica

**Found by** an independent tester (a model) of three-copy disks.

**Symptom.** Four servers hold a three-copy disk of four slots. One is killed, and returns when its re-mirroring has begun. Segments then
lose a current replica on another server, and have two copies.

**Cause.** Three mistakes in a row.

1. `EarlyEvacuation::TakeFormerHomes` took the slot of each segment's new home for the slot that had moved. A move also shifts third
   homes, so it named slots that the server never had.
2. `PlanReturn` moved those slots to the server, and left a ring of two servers.
3. `AdjustReplicas` took the copy count from the number of homes, and `ValidateConfigTransition` took it from the new config.

**Fix.** The disk's setting decides the copy count in the rules and in the validation, which counts only running servers; see
[W47](w47-conversion-beside-dead-home.md). No error of the planner can now cost a copy. A segment whose ring has two servers keeps
its third replica, or gets a substitute, which also repairs the disks that 0.6.0 has reduced. Only the first two homes identify a
moved slot, and no move takes the third server from a ring (`WouldLoseHomes`).

**Cost.** A slot does not move back if only copies to third homes are unfinished; those copies end instead.

**Tests.** `FourServerCopyCountTest`, `RingServersTest.ReturnKeepsThreeServers`, `ThreeCopyRulesTest.RingWithTwoServers*` and
`ThreeCopyRulesTest.ValidationCountsRunningServersAgainstTheSettingOfTheDisk`.
