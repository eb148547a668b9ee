# An abandoned merge ends the cover of the spare (open)

**Found by** an independent test of the core.

**Symptom.** The survivor fails with a write in flight that only the spare has. The returned server merges under a seal, while the gateway is
paused. The survivor returns during that merge, and fails again before the following full copy ends. The segment waits for the survivor (P4).

**Cause.** The merge has left records of a write above the owner's watermark, so `Replica::Attach` calls `ForgetHistory`. `CoversGap` then refuses the spare.

**Why it is open.** One proposal is to keep the gap and lower the run to the watermark, since the owner sends the write again. If the owner
fails first, the replica would keep data of an abandoned write that its change log does not name;
`InterruptedMergeLeavesNoDataOfAnUnacknowledgedWrite` guards against that. A fix must record the blocks of such writes durably. That was not attempted,
because a wait is better than a risk of wrong data.

**Test.** `KnownBugAbandonedMergeEndsTheCoverOfTheSpare`.
