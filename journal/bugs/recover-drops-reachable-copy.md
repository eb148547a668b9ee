# `disk recover` could drop a reachable last copy of a block

**Found** after the fix of [W5](w5-recover-erases-survivor.md). Commit `b0f1ef3` names no finder, and no failing run.

**Cause.** For a segment whose loss was accepted, `DropSurplusReplicas` dropped every surplus replica, also a running one that may hold
a block's last intact copy.

**Fix.** Only the stores that the command gives up lose that protection.

**Test.** `SegmentRulesTest.AcceptedDataLossKeepsASurplusReplicaThatMayHoldALastCopy`.
