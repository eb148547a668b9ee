# E12: two expulsions cause ENOSPC below the usable capacity (open)

**Found by** an independent tester (a model) of deployments.

**Symptom.** Two of nine servers are expelled at 88% of the usable capacity, and writes to holes then fail with `ENOSPC`.
The manual says that an expelled server counts until it is removed.

**Cause.** The reserve covers one server. `ComputeUsableCapacity` limits the capacity to 90% of the servers that are not
expelled, which is 7/8 of its former value, and re-mirroring fills devices past the 90% at which they refuse new data.
On real processes, the fuller devices refused writes at 272 MiB, below even the lowered capacity of 277 MiB.

**Why it stays open.** Two copies of the former capacity need 7.2 devices, and seven are left, so no placement keeps it. Below that, keeping that space for new data would leave older data with one copy.

**Expected failure.** `CapacityBugTest.KnownBugTwoExpulsionsLowerTheUsableCapacity`. It does not cover the refusals
below the lowered capacity, which depend on the placement.
