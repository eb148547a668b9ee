# H54: many gateways got `ENOSPC` below the usable capacity

**Found by** an independent tester (a model) of overload.

**Symptom.** Writes of 16 gateways failed at 54 to 87% of a small cluster's usable capacity.

**Cause.** If the reservations of other gateways kept a write out of a device's share for 2 s, `SpaceChecker` refused it without asking the leader.

**Fix.** It asks the leader for the write together with those reservations, as for any write that exceeds a share. They may be tentative or stored already, so
after a refusal it asks for the write alone. Only a refusal of that is final.

**What failed.** Repeating the joint request after a refusal held the write, and the reads behind it, for over 6 s in a full cluster (seed 43 with handovers). Giving up
at the first refusal brought the `ENOSPC` back.

**Cost.** A write that fits alone, but never beside another gateway's lasting reservation, gets `ENOSPC` after about 35 s instead of 2 s. Overlapping requests wait with it.

**Test.** `CompetingGatewaysTest.WritesGetSpaceBelowTheUsableCapacity`, which was an expected failure.
