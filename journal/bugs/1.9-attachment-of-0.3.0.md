# 1.9: an attachment of 0.3.0 keeps its name-based URI (open)

**Found** during development, and reproduced on 0.3.0.

**Symptom.** A QEMU that outlives its attachment writes to a new disk of the same name, or repeats a write after a takeover and a return.

**Cause.** A client of 0.3.0 names a disk at the gateway's one socket, and QEMU retries that name.

**Fix.** From feature level 1, each new attachment has [its own endpoint](../attachment-endpoints.md), which no old URI reaches.

**What remains.** An attachment from before that level keeps its URI until it is detached, because its running VM reconnects to it.
A QEMU of a still earlier attachment of that name can reach it too. The changelog's upgrade steps for 0.4.0 say to migrate each VM, or to attach its disks again.

**Tests.** `test_old_vm_cannot_write_to_a_new_disk_of_the_same_name`, `test_fenced_vm_cannot_replay_its_write_when_the_disk_returns` and
`test_attachment_of_the_previous_release_keeps_its_endpoint_until_the_detach`. The remainder's expected failure is
`test_uri_of_a_deleted_disk_of_0_3_0_reaches_no_disk`.
