# An outdated stop mark let a migration's source overwrite acknowledged writes

**Found by** an independent test of the clients.

**Symptom.** A gateway died while QEMU started a vhost-user device, so the stop mark stayed, and the guest queued writes behind it. The VM migrated
and wrote more. The first gateway returned, and its QEMU made it execute the old writes.

**Cause.** The destination assumed that requests behind a stop mark were its own guest's.

**Fix.** They can be only if the guest has run there. QEMU reads the configuration when it creates the device, but not at a reconnection, and
it starts a loaded device before the processors. So at the first start on such a connection, any request comes from the source, and the guest
is kept from running, as in [W15](w15-incomplete-migration.md).

**Left.** As there, the case passes if the destination's gateway has restarted too since that QEMU started.

**Test.** `test_guest_does_not_run_with_requests_behind_an_outdated_stop_mark`.

**Superseded.** [These VMs no longer migrate](../vhost-user-migration.md), which removed this case and its tests.
