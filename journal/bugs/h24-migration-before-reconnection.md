# H24: a migration that ends just after a gateway restart does not continue

**Found by** an independent test of vhost-user.

**Symptom.** The source's gateway was back before the migration ended, and the disk stopped on the destination.

**Cause.** QEMU 7.2 discards the dirty log at a disconnection, reconnects after a second at the earliest, and completes a
migration without its back end.

**Why it is open.** In that second the gateway has no connection, so it can neither mark pages nor delay the migration.
The pages are lost, and refusing is the only right answer. Since the fix of [W15](w15-incomplete-migration.md) the guest
does not run on the destination, so the VM can be resumed on the source without a loss.

**Test.** `test_migration_that_ends_just_after_a_gateway_restart`, an expected failure.

**Superseded.** [These VMs no longer migrate](../vhost-user-migration.md), which removed this case and its tests.
