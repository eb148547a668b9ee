# An interrupted retype left a three-copy volume with two

**Found by** an independent tester (a model) of the cloud integration, as a lead. The test below confirmed it.

**Symptom.** After `cinder-volume` was killed in a retype, the volume had its old type, and its disk the new copies and limits.

**Cause.** Only an exception handler restored the settings. It does not run after a crash, and fails during an outage.

**Fix.** The driver first stores a marker in the volume's `provider_location`, which Cinder clears together with the change of the type. The periodic
cleanup gives a marked volume the settings of its type.

**Rejected.** Finding the volumes by the status `retyping`, which an operator may have reset. Converting all volumes to their types would undo an operator's own settings.

**Cost.** One database query for each `backend_stats_polling_interval`.

**Test.** `test_interrupted_retype_is_undone` in `test_openstack_faults.py`.
