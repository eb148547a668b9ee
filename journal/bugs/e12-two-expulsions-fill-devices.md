# E12: two expulsions cause ENOSPC below the usable capacity

**Found by** an independent test of deployments.

**Symptom.** Two of nine servers are expelled at 88% of the usable capacity, and writes to holes then fail with `ENOSPC`.
The manual says that an expelled server counts until it is removed.

**Cause.** The reserve covers one server. `ComputeUsableCapacity` limits the capacity to 90% of the servers that are not
expelled, which is 7/8 of its former value, and re-mirroring fills devices past the 90% at which they refuse new data.
On real processes, the fuller devices refused writes at 272 MiB, below even the lowered capacity of 277 MiB.

**Fix.** Two copies of the former capacity need 7.2 devices, and seven are left, so it must fall. It now falls to 95% of those seven, and a device
accepts new data up to 96%; see [true usable capacity](../true-usable-capacity.md).

**Test.** `TwoExpulsionTest`.
