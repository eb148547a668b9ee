# A gateway of 0.4.0 refuses a VM that was paused during its source's upgrade

**Found by** an independent test of the operator's tools.

**Symptom.** A vhost-user VM was paused while its gateway restarted as 0.5.0. Still paused, it migrated to a gateway of 0.4.0, where its device stayed stopped.

**Cause.** Its queues have the idle marks of [W21](w21-paused-vm-saved-state.md), which 0.4.0 does not know. A source of 0.4.0 would have written no mark at all.

**Why it is open.** The source could write stop marks instead, but 0.4.0 executes requests that follow a stop mark, and the source could
then repeat them over newer writes. The upgrade steps say to migrate such a VM only to an upgraded gateway.

**Test.** `test_vm_that_is_paused_during_a_gateway_restart_migrates[0.4.0]`, an expected failure.

**Superseded.** [These VMs no longer migrate](../vhost-user-migration.md), which removed this case and its tests.
