# operator3-1: a recovery left every gateway refused

**Found by** an independent tester (a model) of the operator's tools. 0.6.0 has it too.

**Symptom.** The devices returned from a backup that predated an earlier recovery. `metadata recover --accept-data-loss` succeeded, and the leader then refused every gateway, also after its restart.

**Cause.** The fence was above the epochs of the state, the devices and the host, but not above those of the gateways, which had followed the earlier recovery.

**Fix.** The fence also exceeds the last update of each gateway of the installation that has connected to the recovery. It ignores an epoch that is over 256 recoveries ahead, since a compromised gateway could otherwise exhaust the epochs.
A gateway that is stopped during the recovery stays refused until the next one, as the witness of a lost history.

**Cost.** None.

**Test.** `ColdBackupTest.RecoveryAdmitsTheGatewaysOfALostRecovery`.
