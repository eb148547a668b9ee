# E7: a pause during a migration failed writes that waited for space

**Found by** an independent test of vhost-user.

**Cause.** The gateway sees the same messages for a pause and for the end of the migration. The table of requests in flight does not
migrate, so it failed such writes in both cases.

**Fix.** A stop lists the waiting heads in the used ring's next entries, which the guest does not read. They migrate with its memory, and
the destination repeats them. The source holds them too, and must not repeat them after the VM has left. QEMU starts a stopped
device either to run the guest or because it has reconnected. In the second case, the gateway waits for the guest to use the disk.

The first version took the list's length from QEMU's base. An independent test killed the destination's gateway during the start, which resets
that base. The next gateway then repeated completed writes from reused memory. The length now comes from the list itself
(`DestinationThatHasLostItsBaseRepeatsNoCompletedRequest`).

**Left.** A VM that was paused during a gateway restart is saved without a stop. With a waiting write, the destination refuses it
(`KnownBugWaitingWriteIsSavedWithoutAStop`).

**Cost.** It needs feature level 2, since an older destination cannot read the list. If the gateway dies while QEMU resumes the VM, such
a write can wait for the guest's next request, which `status` reports (`KnownBugIdleGuestGetsItsMigratedWriteAfterAReconnection`).

**Tests.** `PauseDuringAMigrationKeepsAWriteThatWaitsForSpace` and the tests after it, and `test_write_that_waits_for_space_migrates`.

**Superseded.** [These VMs no longer migrate](../vhost-user-migration.md), which removed this case and its tests.
