# 2.7: a slow drive stays in use without a spare (open)

**Found by** the simulator, as stalls of over 6 s in 3 of 14,000 seeds.

**Cause.** `StragglerPolicy::MayBypass` requires two other servers.

**Why it stays open.** With two running servers, a write has two durable copies only once the slow drive has stored it. Any earlier acknowledgement
breaks P7, so the wait is the drive's own. A drive that takes 2 s for one operation is down, and is bypassed.

**Expected failure.** `KnownBugWritesWaitForTheSlowDrive`.
