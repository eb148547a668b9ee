# store-5: a copy waits for allowances, and writes wait for that copy (partly open)

**Found by** simulator seeds 536380 and, after the fix of [W72](w72-damaged-slot-confirms-torn-batch.md) had changed its schedule, 23.

**Symptom.** Re-mirroring fills a device to 93% within seconds. Its copies pause for up to 7.5 s, and a write of new data waits for them.

**Cause.** A copy stopped once the used space and the gateways' recent allowances, up to 5%, reached the limit for repair.

**Fix.** That limit now applies to the used space alone, and the allowances only have to fit below 99.5%.

**What remains.** The pause now begins at 94.5%, while copies may fill a device to 97%. Allowances of 2.5% end it, and were tried. More ordinary writes then need a reservation, and wait for space where they are now admitted at once:
`GrantedSpaceTest.MergeLeavesTheSpaceOfAnAdmittedWrite` waited for over 30 s. That is worse than a pause of 7.5 s, so the change was dropped.

An allowance is at most the space below 90%, and lasts at most 7.5 s. So a pause needs a device that gains 9.5% within that time: one of under 80 GB, at 1 GB/s.
Ending an allowance sooner needs each gateway to confirm that it has no admitted write left, which no message carries. That was not built.

Seed 880287 at `93ec5f67` showed a second wait. An overwrite takes new space on a syncing replica, and yields to the allowances until 3 s after the last grant. A device with the extended fill gives no allowance,
but each of its replies counted as a grant, so the overwrite waited for all 7.5 s. Allowances now count there only until 3 s after the last one, as on any other device. Reservations count as before.
The test is `FullMirrorTest.ExtendedFillDoesNotProlongTheWaitForAnAllowance`.

**Cost.** If the gateways use all of their allowances, spares and urgent repair find up to 1.5% less space.

**Test.** Seed 23 of `simulator_seeds`. What remains is the expected failure `FullMirrorTest.KnownBugCopyWaitsForAnUnusedAllowance`.
