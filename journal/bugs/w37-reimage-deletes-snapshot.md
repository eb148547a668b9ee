# W37: a reimage deleted a snapshot

**Found by** an independent tester (a model) of the cloud integration.

**Symptom.** A tenant requested a snapshot and then a reimage. Cinder showed the snapshot as `available`, but it no longer existed. The same tester saw
that a reimage of a volume with snapshots was refused, which left the intact volume in `error`.

**Cause.** The driver looked for snapshots before the download, and afterwards deleted the earlier disk with all of its snapshots.

**Fix.** A reimage deletes no snapshot, so it needs neither the check nor the refusal. It asks petal to delete the earlier disk, and hides it if
petal refuses. The driver looks for a snapshot on the hidden disks too. A revert to such a snapshot replaces the disk by a clone, and a retype
converts that disk as well. A reimage or revert also waits for the snapshots and clones that Cinder has accepted, which would otherwise get the new content.
A deletion is refused while Cinder lists a snapshot of the volume. A periodic cleanup ends a replacement that a crash has interrupted.

**Rejected.** A second check under a lock would still refuse, and Cinder sets `error` after every failed reimage. Resetting that status from
the driver would make a failure look like a success. So an image that is unacceptable still gives `error`, with the content unchanged.

**Cost.** A snapshot or clone that is stuck in `creating` delays a reimage or revert by 600 s, and then fails it. A driver of 0.6.0 does not find a
snapshot on a hidden disk.

**Tests.** `test_reimage_keeps_snapshots` and `test_interrupted_reimage_leaves_one_complete_disk` in `test_openstack_faults.py`.
