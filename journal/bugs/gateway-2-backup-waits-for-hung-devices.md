# gateway-2: commands for a degraded disk timed out beside hung devices

**Found by** an independent tester (a model) of the fix of [operator-2](operator-2-recovery-loses-confirmed-command.md), which caused it.

**Symptom.** All eight devices of one server hang, and are reported as down. `snapshot create` and `disk resize` of a two-slot disk with a replica there time out.

**Cause.** Those commands now wait for a backup. The `BackupWriter` tried each device of a connected server for 2 s, also one that was down.

**Fix.** It skips those.

**Cost.** None.

**Test.** `HungServerConfirmationTest.BackupWaitsForNoDeviceThatIsDown`.
