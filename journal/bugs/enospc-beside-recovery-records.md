# Two small errors at the limits of space

**Found by** capacity scenarios that had passed only with their seed, when the fix of [W50](w50-recovery-forgets-request-ids.md) changed their schedule.

**Symptom.** A write failed with `ENOSPC` although a device had just been added, or below the capacity after two expulsions. Another was admitted beyond the usable capacity.

**Cause.** Backups and other recovery records lower a store's capacity after it has registered. The store then refused a write that the leader thought to fit, so the leader
moved no data for it. And the leader compared a write with cached totals, which could omit 0.1% of the capacity.

**Fix.** A store's write limit refers to the highest capacity of its boot. The leader computes the totals again if the omitted changes can decide its answer.

**Cost.** Those records take their space from the reserve above 90%.

**Tests.** `SlotMoveWaitTest`, `TwoExpulsionTest` and the first case of `ClusterFillTest`, which fail without this fix.
