# A merge or a spare took the space of an admitted write

**Found by** the model that fixed [the race for space](w23-race-for-space.md).

**Symptom.** A write is admitted on devices at 87%. Their neighbour fails, and spares fill both before the write arrives. It fails with `EIO`.

**Cause.** Merges, catch-ups and the overwrites on a spare ignored the gateways' grants.

**Fix.** They wait while they would take granted space (`SpaceQuota::IsSpaceGranted`), until 3 s after the device's last grant.

**Left.** A write that is delayed for longer can still lose its space. Without that limit, a write that waits for a merging segment would keep its
reservation, and the merge would wait for it for good. `KnownBugRepairTakesTheSpaceOfAnAdmittedWrite` shows the effect of losing it.

**Cost.** Requests can wait up to 3 s, if a device goes from below 90% to almost full within that time.

**Tests.** Both cases of `GrantedSpaceTest` failed before.
