# After `metadata recover`, a repeated maintenance or revocation applied again

**Found by** an independent tester (a model) of the commands.

**Symptom.** A repetition restarted an ended maintenance, although 25 s preceded the loss of the metadata. Another revoked a newer credential of the same name.

**Cause.** `ConfirmAdminRequest` did not list requests that need no confirmation in `UnsavedRequests`, so their keys started no backup. A credential
is issued without the leader, so its creation cannot wait for a backup.

**Fix.** Every request whose key is remembered is listed. A revocation with an ID waits for a backup before it succeeds.

**Cost.** One backup for such a revocation. If every device is too full for it, the revocation takes effect, but the command fails with `unavailable`.

**Not covered.** As in [W50](w50-recovery-forgets-request-ids.md), a recovery forgets a maintenance's key until the next backup, which starts within 10 s.

**Tests.** `MaintenanceKeyReachesABackupWithinTheMinimumInterval` and `RevocationKeepsANewerCredentialAfterARecovery` in `RequestIdTest`.
