# witness-4b: a recovery serves an old image of a detached disk (open)

**Found by** an independent tester (a model) of the witnesses. It is a variant of [W64](w64-recovery-without-gateway.md).

**Symptom.** A server acknowledges a write alone, and the disk is detached. The metadata is lost, and that server returns from an image on a rebooted machine.
`metadata recover` succeeds beside the running gateway, and the disk has old data, with health `ok`.

**Cause.** A gateway drops the watermarks of a detached disk, so only the lost state had them. Its last update is newer than every store's epoch, but the survey reads only owned segments.

**Tried.** Nothing yet. The gateway could keep those watermarks. Or the recovery could require `--accept-data-loss` if stores have restarted, and a gateway has seen an epoch above theirs and the state's.

**Test.** The expected failure `WitnessBugTest.KnownBugRecoveryServesAnOldImageOfADetachedDisk`.
