# witness-13: a recovery accepted the original of a copied storage server

**Found by** an independent tester (a model) of the witnesses. The fix of [witness-11](witness-11-stopped-servers-count-as-old-images.md) caused it; no release has it.

**Symptom.** A copy of a storage server ran on another machine, and acknowledged a write alone. The copy and the metadata were lost, and the original started on its first machine.
`metadata recover` succeeded without a warning, although every metadata host knew of the bypass, and the disk had old data.

**Cause.** A restarted device could lack the last changes if its host's memory confirmed it, and if the surveyed history included the last registration.
That history is the union of all devices and the backup. The mirror had seen the copy's registration, so it satisfied the condition for the original, which had not.

**Fix.** The exception is withdrawn. If any store has restarted, the history must include the last change that a metadata host knows of. The check only refuses more than before.

**Rejected.** Comparing each store's own last epoch with the last registration. That is safe only if every run of a copy raises the registration that each witness holds,
across restored metadata, removed devices and members of older releases. This has not been shown, and an error serves old data silently.

**Cost.** witness-11 is open again.

**Test.** `MissedChangeTest.OriginalOfACopiedServerStopsTheRecovery`.
