# Hidden disks stayed after a flatten

**Found by** an independent tester (a model) of the cloud integration, as a lead. The test below confirmed it.

**Symptom.** A deleted volume kept its space until the next start of `cinder-volume`, although its last clone had been flattened.

**Cause.** Only the request that removed the last clone deleted a hidden disk. A flatten can finish after that request has failed, or be an operator's.

**Fix.** The driver's purge of all disks runs periodically, not only at the start.

**Cost.** One `disk list` for each `backend_stats_polling_interval`.

**Test.** `test_hidden_disk_is_deleted_after_a_flatten_that_the_driver_did_not_await` in `test_openstack_faults.py`.
