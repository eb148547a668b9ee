# 2.4: a spare that the owner never contacted is no witness (open)

**Found by** the developers, as a limit of the design. It breaks P4.

**Symptom.** The survivor and the owner fail after a sealed bypass, before the owner has contacted the spare. The
bypassed server returns with every write, and the segment still waits for the survivor.

**Cause.** `FindRequirement` finds no witness: nothing shows that no write was acknowledged after the bypass.

**Not fixed.** [H4](bug-h4-h6-h7-h8-joint-copies.md) has the same cause. Its entry has a design, and says why trusting
such a spare loses writes.

**Expected failure.** `MirrorBugTest.KnownBugSegmentWaitsIfTheOwnerNeverContactedTheSpare`.
