# After `metadata recover`, a repeated maintenance or revocation applied again

**Found by** an independent tester (a model) of the commands.

**Symptom.** A repetition restarted an ended maintenance, although 25 s preceded the loss of the metadata. Another revoked a newer credential of the same name.

**Cause.** The first fix of [W50](w50-recovery-forgets-request-ids.md) saved only the keys of commands that change disks.

**Fix.** The devices now record every key, and a revocation's together with its serials. A command with an ID whose effect only the global state has,
such as a maintenance, waits for a backup. If none can be written, a device records its key, and a repetition after a recovery is refused.

**Cost.** One backup for such a command.

**Tests.** `MaintenanceKeyReachesABackupWithinTheMinimumInterval` and `RevocationKeepsANewerCredentialAfterARecovery` in `RequestIdTest`.
