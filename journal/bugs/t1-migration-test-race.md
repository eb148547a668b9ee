# T1: the migration test could lose a race with its migration

**Found by** CI. An independent test of vhost-user showed the race.

**Symptom.** `test_migration_copies_every_page_that_the_gateway_wrote` waited in vain for the guest's reads.

**Cause.** `Qemu.start_migration` throttled the migration only after a poll had seen the first pass end. If few pages
were dirty, the migration completed first, and both VMs stayed paused.

**Fix.** The guest has a 4 MiB ROM of a known pattern, which QEMU sends after the RAM. The migration passes through
`migration_relay.py`, which stops at that pattern until the test releases it. All RAM has then been copied once, as
before, and no timing is involved. The comparison and the workload are unchanged.
