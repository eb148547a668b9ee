# H54: many gateways got `ENOSPC` below the usable capacity

**Found by** an independent tester (a model) of overload.

**Symptom.** Writes of 16 gateways failed at 54 to 87% of a small cluster's usable capacity.

**Cause.** If the reservations of other gateways kept a write out of a device's share for 2 s, `SpaceChecker` refused it without asking the leader.

**Fix.** It asks the leader for the write together with those reservations, as for any write that exceeds a share. A refusal is repeated, because the leader
counts a reservation twice once its data is stored.

**Cost.** In a full cluster, a write that only another gateway's lasting reservation keeps out gets `ENOSPC` after about 35 s instead of 2 s.

**Test.** `CompetingGatewaysTest.WritesGetSpaceBelowTheUsableCapacity`, which was an expected failure.
