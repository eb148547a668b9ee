# H54: many gateways get `ENOSPC` below the usable capacity (open)

**Found by** an independent tester (a model) of overload.

**Symptom.** Writes of 16 gateways fail at 54 to 87% of a small cluster's usable capacity.

**Cause.** By reading, `SpaceChecker` refuses a write for space that other gateways have only reserved.

**Tried.** No fix yet.

**Test.** The expected failure `ManyGatewaysBugTest.KnownBugWritesGetNoSpaceBelowTheUsableCapacity`.
