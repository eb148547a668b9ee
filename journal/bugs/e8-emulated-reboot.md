# E8: under emulation, a gateway restart in a cancelled migration breaks the next boot

**Found by** an independent test of vhost-user.

**Cause.** The new gateway marks all memory dirty. QEMU's `memory_region_set_dirty` also tells its emulator that those pages hold no
translated code, so later writes do not invalidate that code. KVM translates none.

**Why it is open.** Without those marks the migration would lose pages, and the gateway cannot know which pages its predecessor wrote.

**Test.** `test_emulated_guest_changes_its_code_after_a_gateway_restart`, an expected failure. It passes without the restart.

**Superseded.** [These VMs no longer migrate](../vhost-user-migration.md), which removed this case and its tests.
