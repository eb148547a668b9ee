# A replaced drive that returns after a recovery is refused without a problem

**Found by** an independent test of the fixes to metadata recovery.

**Symptom.** A replaced drive returns after `metadata recover`. It is not used, `status` shows no problem, and only its server's log says to format it.

**Cause.** The recovery makes such a store a removed one, because a leader would otherwise delete its replicas. A server reported no removed device.

**Fix.** The leader reports such a device as `device_unusable` while its server is in the cluster, which omits a removed server that still runs.
The device rejoins once it is formatted. Admitting it with its data would delete that data again.

**Cost.** None.

**Tests.** In `RecoveredStateTest`: `ReplacedDeviceThatReturnsAfterARecoveryIsReported` and `RemovedServerThatRestartsIsNotReported`.
