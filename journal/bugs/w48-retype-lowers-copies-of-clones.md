# W48: a retype removed the third copy of other volumes

**Found by** an independent tester (a model) of the cloud integration.

**Symptom.** The first volume of a cached image is an ancestor of all later ones. After its retype to two copies, other tenants' three-copy volumes
were unreadable with two servers down.

**Cause.** The driver compared a volume with its ancestors, but never with its descendants.

**Fix.** A disk keeps its third copy while a descendant has three. The retype succeeds, and marks the volume; the periodic cleanup removes the copy
once no descendant needs it. One lock covers this check with its change, and a clone's check of its ancestors. So either the ancestor sees the clone,
or the clone sees the lower count and is flattened.

**Rejected.** A refusal, because the tenant cannot remove the cached image. Flattening the descendants, because it writes to other tenants' volumes,
needs space for each, and makes their reverts fail meanwhile.

**Cost.** Such a volume takes the space of three copies for longer. A retype lists all disks.

**Test.** `test_retype_keeps_the_copies_of_descendants` in `test_openstack_faults.py`.
