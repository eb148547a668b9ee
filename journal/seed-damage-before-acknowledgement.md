# Seed 44067025 destroyed a write's only copy

**Symptom.** The seed, at `ed71a36`, ended with one lost block in the episode "damage beside an absence", on two servers. A write of that block was in flight
when one server's drive was damaged and the other lost power. It was acknowledged after the bypass, and the block was then unreadable.

**Cause.** The episode assumed that every damaged block has a second copy. The write's data had reached the other drive, but its commit had not: that store,
opened in isolation, returned the block's older content. With two servers, no spare receives the write. The first server had made it durable before the damage,
so no node could tell this from damage just after the acknowledgement of a single copy.

**Change.** On two servers, the episode skips the blocks that hold a pending write's data, which is one block in this seed. Its random draws, timing and checks
are the same. With more servers it still damages those blocks, because the spare must have them.

An independent review agreed, and found that trims and fragments of a few bytes matched unrelated blocks. Those no longer count.
