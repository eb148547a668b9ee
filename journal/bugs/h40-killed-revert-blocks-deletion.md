# H40: a volume could not be deleted after a crash in its revert

**Found by** an independent tester (a model) of the cloud integration.

**Symptom.** `cinder-volume` was killed during a revert. Every later deletion returned the volume to `available`.

**Cause.** The leader's cleanup of killed commands skipped a disk with an unfinished restore, to keep its undo snapshot. The source snapshot
therefore stayed attached to the dead command for good.

**Fix.** After the usual 30 s, the leader detaches a dead restore from the disk and its snapshots. It keeps only the undo snapshot, and the restore
stays unfinished. A disk with clones must be renamed to be deleted, which an unfinished restore prevents, so the driver undoes the restore first.

**Cost.** A restore that has no connection to the leader for 30 s is fenced, and must be repeated.

**Tests.** `AbandonedRestoreTest`, and `test_volume_is_deleted_after_a_crash_in_its_revert` in `test_openstack_faults.py`.
