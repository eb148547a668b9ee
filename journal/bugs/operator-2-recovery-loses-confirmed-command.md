# operator-2: a recovery without one server lost confirmed commands (partly open)

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** One server of a disk is down while a snapshot, resize or rename succeeds. The other server and the metadata are then lost, and the first returns. After
`metadata recover --accept-data-loss`, the disk is as before those commands.

**Cause.** One store's confirmation sufficed, and those commands start no backup.

**Fix.** If only one server of the disk runs, the command also waits for all copies of a backup.

**Still open.** A command that runs before the leader has noticed the first failure has one record.

**Tried.** Waiting for two confirmations closes that, and is the right rule. It shifts the schedule of every simulated scenario, and three then failed: `SyncInstallsNoBatchWithAnAbandonedWrite` and
`RestartWithARecentImageOfAnIdleSegmentIsNotTrusted` missed their preconditions, and `GatewayThatWasCutFromEveryServerHasNoneBypassed` saw one bypass, which is undiagnosed.

**Cost.** Such a command waits for a backup.

**Tests.** `CommandConfirmationTest`, with an expected failure for the open part. `MetadataRecoveryKeepsAParentSnapshotThatOnlyItsCloneKnows` relied on the bug, and now stops every other server.
