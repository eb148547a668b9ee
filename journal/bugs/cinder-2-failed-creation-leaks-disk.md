# cinder-2: a creation that failed in a long outage leaked its disk

**Found by** an independent tester (a model) of the Cinder driver.

**Symptom.** The metadata majority is down until Cinder has given up a creation. After the volume's deletion its disk remains, and so does a deleted source of that clone.

**Cause.** The cleanup of each attempt fails, and the volume ends without a host. Cinder then deletes it without calling the driver.

**Fix.** The periodic cleanup deletes the disk and the staged disk of a volume whose row is deleted, has no host and was never launched. Such a volume was never available, so it has no user data.
A migrated volume uses the name of a deleted row, but a migration waits until that one is launched.

**Rejected.** Deleting a disk without a row: two clouds can share a cluster. So the disk stays if an operator purges the row before the next cleanup.

**What failed.** The first query returned every deleted volume that was never launched. An independent tester (a model) saw 10,000 such rows stall Cinder for 4.7 s. It now names the IDs of the existing disks.

**Cost.** One more database query for each 500 disks, in each cleanup.

**Test.** `test_disk_of_a_failed_creation_is_deleted_with_its_volume` and `test_cleanup_loads_only_the_deleted_volumes_that_have_a_disk`.
