# operator-2: a recovery without one server lost confirmed commands

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** One server of a disk is down while a snapshot, resize or rename succeeds. The other server and the metadata are then lost, and the first returns. After
`metadata recover --accept-data-loss`, the disk is as before those commands.

**Cause.** One store's confirmation sufficed, and so did the first copy of a backup. The first fix waited for a backup only once the leader knew of the failure.

**Fix.** A command succeeds once two servers have it, in their records or in a backup. As for a write with one copy, one suffices only if no second server can store it:
none is connected, or every device without the disk is over 98% full.

**The bypass in `GatewayThatWasCutFromEveryServerHasNoneBypassed`.** An earlier attempt saw one. It does not come from this rule: the test failed in the same way
with 9 of 40 other seeds before it.

**Cost.** A command waits for the slower of two servers. Directly after a failure, that takes until the failure is detected or for 2 s, and then for a backup.

**Tests.** `CommandConfirmationTest`. `MetadataRecoveryKeepsAParentSnapshotThatOnlyItsCloneKnows` relied on the bug, and now stops every other server.
`RestartWithARecentImageOfAnIdleSegmentIsNotTrusted` no longer waits for the success of its commands, during which the leader heard the counter that it must miss.
