# W15: a guest ran with pages that its migration had lost

**Found by** an independent test of vhost-user.

**Symptom.** The source's gateway restarted while a migration stopped the second of two disks. On the destination,
completed reads of the first disk held the buffers' old content, and the guest stored it.

**Cause.** All vhost devices of a VM share one dirty log, and QEMU 7.2's `vhost_log_put` collects it only when the last
one stops. If that one has lost its connection, the log is discarded. The first disk had its stop mark, so only the
second refused to serve.

**Options.**

| option | verdict |
|---|---|
| The last device to stop writes the marks of all. | No. A driver that resets one device frees its rings, so a late mark would corrupt memory. |
| The destination stops every device that shares the guest's memory. | No. The guest would still send the wrong data to NBD disks and to the network. |
| The destination keeps the guest from running. | Chosen. |

**Fix.** The gateway offers `VHOST_USER_PROTOCOL_F_STATUS`. QEMU then ends each device start with `GET_STATUS`, and
starts the processors only after the reply. A device without its stop mark sends none. Because the guest has not run,
the source's VM is still valid and can be resumed.

**Cost.** That QEMU must be killed, where a reset used to suffice.

**Left.** The guest runs if the destination's gateway is down as the VM arrives. The loss is also missed in
[two narrow cases](unused-queue-hides-lost-pages.md).

**Test.** `test_guest_does_not_run_if_one_of_its_disks_missed_the_end_of_a_migration`. The expected failure is
`test_guest_does_not_run_after_a_migration_without_either_gateway`.

**Superseded.** [These VMs no longer migrate](../vhost-user-migration.md), which removed this case and its tests.
