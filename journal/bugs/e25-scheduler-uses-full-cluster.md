# E25: Cinder's scheduler used a cluster above 99%

**Found by** an independent tester (a model) of the cloud integration.

**Symptom.** With the documented configuration, a volume was placed on a cluster at 99.5%.

**Cause.** The limit was a filter function. Only `DriverFilter` evaluates it, and that is no default filter.

**Fix.** Above 99% the driver reports no free space and no thin provisioning, which the default `CapacityFilter` honours.

**Rejected.** Documenting `DriverFilter`: it leaves the default unsafe, and truncates capacities to whole GiB.

**Cost.** Above 99% the scheduler also refuses snapshots and extensions.

**Test.** `test_scheduler_avoids_a_cluster_above_99_percent` in `test_openstack_faults.py`.
