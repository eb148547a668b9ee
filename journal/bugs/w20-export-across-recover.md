# W20: an export continued across `disk recover`

**Found by.** An independent test of the operators' commands.

**Symptom.** An export that waited for a lost segment continued with zeros, exited with 0, and replaced a good
backup.

**Cause.** `PrepareRecovery` looked only at the attachments of the disk, not at those of its snapshots.

**Fix.** The leader refuses the command while a snapshot is attached, and names the detach command. An
attachment during the recovery ends the acceptance. The check is not in the replicated command, so that
metadata servers of earlier releases do not diverge.

**Cost.** Snapshots must be detached first.

**Tests.** `LossAcceptanceTest.RecoveryIsRefusedWhileASnapshotIsAttached`.
