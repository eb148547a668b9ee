# A replaced drive that returns after a recovery is refused without a problem (open)

**Found by** an independent tester (a model) of the fixes to metadata recovery.

**Symptom.** A replaced drive returns after `metadata recover`. It is not used, `status` shows no problem, and only its server's log says to format it.

**Cause.** The recovery makes such a store a removed one, because a leader would otherwise delete its replicas. A server reports no removed device.

**Not fixed.** Reporting every removed device would also report a removed server that still runs. Undoing the refusal would delete data again.

**Test.** `RecoveredStateTest.KnownBugReplacedDeviceThatReturnsAfterARecoveryIsNotReported`.
