# operator-2: a recovery without one server lost confirmed commands

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** One server of a disk is down while a snapshot, resize or rename succeeds. The other server and the metadata are then lost, and the first returns. After
`metadata recover --accept-data-loss`, the disk is as before those commands.

**Cause.** One store's confirmation sufficed, and so did the first copy of a backup. The first fix waited for a backup only once the leader knew of the failure.

**Fix.** A command succeeds once two servers have it, in their records or in a backup. As for a write with one copy, one suffices only if no second server has a working, connected device.

**Full devices.** The second fix still accepted one server if every device without the disk was over 98% full, since those took no backup. The command now fails with `unavailable` instead, although it is committed.
To keep that rare, such a device takes a backup of at most 0.1% of its capacity. It overwrites its earlier one, or one block that it reserves from feature level 4, which works even at 100%. An earlier attempt that stopped at 99.8%
kept a deletion from succeeding in `SnapshotAndDiskAreDeletedWhileAWriteWaits`.

**The bypass in `GatewayThatWasCutFromEveryServerHasNoneBypassed`.** An earlier attempt saw one. It does not come from this rule: the test failed in the same way
with 9 of 40 other seeds before it.

**Cost.** A command waits for the slower of two servers. Directly after a failure, that takes until the failure is detected or for 2 s, and then for a backup. While one of a disk's servers is down
and no other can take a backup, even a deletion reports `unavailable`; it still frees its space.

**Tests.** `CommandConfirmationTest` and `FullDeviceConfirmationTest`. `MetadataRecoveryKeepsAParentSnapshotThatOnlyItsCloneKnows` relied on the bug, and now stops every other server.
`RestartWithARecentImageOfAnIdleSegmentIsNotTrusted` no longer waits for the success of its commands, during which the leader heard the counter that it must miss.
`RefusedTrimAndLaterWritesWaitForASecondCopy` depended on the size of the spare's log modulo a block, which the reserved block changed. It now overwrites only the segment whose part of the trim is refused, which must wait.
`UnconfirmedCommandTest` checks the error and the effect of a command that one server stores, and `KnownBugDeletionBesideFullDevicesReportsAFailure` shows the cost. The client repeats an `unavailable` command until its timeout.
