# E4: repair stops while both gateways of a shared disk are active (open)

**Found by** an independent tester (a model) of replication.

**Symptom.** A returned server stays `syncing` for as long as two gateways take turns. On real processes, ten segments
were still degraded after 125 s. The repair ends once only one gateway sends requests.

**Cause.** Each change of owner starts a generation, and `Replica::ApplyView` then cancels the sync. If a fetch takes
longer than a generation lasts, none is installed.

**No fix was attempted.** A sync would have to continue across generations, which `ReplicaProgress::CanSync` forbids.
That needs the proof that no fetched write was abandoned, as in [H6](bug-h4-h6-h7-h8-joint-copies.md).

**Expected failure.** `MirrorBugTest.KnownBugRepairStopsWhileTwoGatewaysWrite`.
