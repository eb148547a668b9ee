# `status` advised accepting a loss where an upgrade restores the disk

**Found by** an independent test of metadata recovery.

**Symptom.** During an upgrade, a segment waited for the upgrade of its spare. `disk_unavailable` named only the lost server and advised
`disk recover --accept-data-loss`. After a metadata recovery, it said "Bring those back" and named no server.

**Cause.** Neither the problem nor the command looked at the releases of the running replicas.

**Fix.** If two replicas of an unavailable segment run, the problem names those of their servers that run an earlier release, and
`disk recover` refuses before it changes anything, until they are upgraded. The remedy no longer assumes that a server is named.

**Cost.** Such a recovery needs those upgrades first. The segment still waits for them.

**Test.** `RecoveryDuringUpgradeTest.IsRefusedWhileTheUpgradeOfASpareMayRestoreTheSegment`.
