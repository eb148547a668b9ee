# E8: under emulation, a gateway restart in a cancelled migration breaks the next boot (open)

**Found by** an independent tester (a model) of vhost-user.

**Likely cause.** The new gateway marks all memory dirty. QEMU's `memory_region_set_dirty` also tells its emulator that those pages hold no
translated code, so later writes do not invalidate that code. KVM translates none. This is inferred, and was not traced.

**Why it is open.** Without those marks the migration would lose pages, and the gateway cannot know which pages its predecessor wrote.
There is no expected failure, because a guest that runs stale code fails in no defined way.
