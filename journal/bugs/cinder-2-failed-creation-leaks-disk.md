# cinder-2: a creation that fails in a long outage leaks its disk (open)

**Found by** an independent tester (a model) of the Cinder driver.

**Symptom.** The metadata majority is down until Cinder has given up a creation. After the volume's deletion its disk remains, and so does a deleted source of that clone.

**Cause.** The cleanup of each attempt fails, and the volume ends without a host. Cinder then deletes it without calling the driver.

**Tried.** Nothing yet. The periodic cleanup could delete a disk whose row is deleted and has no host. It must not delete by a missing row, since a migrated volume uses the name of a deleted one, and two clouds can share a cluster.

**Test.** The expected failure `test_disk_of_a_failed_creation_is_deleted_with_its_volume`.
