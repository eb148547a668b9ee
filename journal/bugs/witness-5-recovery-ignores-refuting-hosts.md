# witness-5: a recovery serves a cold backup that the metadata hosts refute (open)

**Found by** an independent tester (a model) of the witnesses. It is a variant of W67.

**Symptom.** Every server is restored from a cold backup, and only the storage hosts have rebooted. `status` reports `metadata_rolled_back`, and advises `metadata recover`.
That succeeds without `--accept-data-loss` or a warning. A detached disk then has old data, with health `ok`.

**Cause.** The recovery uses neither the verdict of the member's host nor a gateway's last update, and the gateway has [no watermarks of a detached disk](witness-4b-detached-disk-has-no-witness.md).

**Tried.** Nothing yet. The check of epochs that is proposed for witness-4b would cover it while a gateway runs.

**A related case.** If only one of three metadata hosts has not rebooted, the majority outvotes it, and old data is served without any recovery. That has no test.

**Test.** The expected failure `ColdBackupTest.KnownBugRecoveryIgnoresTheHostsOfTheMetadataServers`.
