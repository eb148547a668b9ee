# clients-6: the cleanup of a failed creation deleted the next attempt's disk

**Found by** an independent tester (a model) of the clients.

**Symptom.** Volumes are created during a metadata outage of 50 s. Afterwards they are `available`, and have no disk.

**Cause.** Cinder first sends the next attempt to its scheduler, and then calls `delete_volume` for the failed one. Both waited for the cluster, and the deletion came second.
The tests had `scheduler_max_attempts = 1`.

**Fix.** A creation takes the new volume's lock. The cleanup, which has no host, deletes a disk only if the volume's row still has no host after the disk was seen.

**Rejected.** Deleting whenever the next attempt has another back end. Two back ends can use one cluster, and the driver cannot tell.

**Cost.** If the next attempt goes to another cluster, the failed one's disk stays until an operator deletes it.

**Test.** `test_cleanup_of_a_failed_creation_spares_the_next_attempt`.
