# A write that a new owner keeps can have one copy (open)

**Found by** an independent test, in 1 of about 2,000 random schedules with slow links between the servers, abandoned requests and damage of one server.

**Symptom.** A server of a two-copy segment and the gateway fail together, while a write has reached only the survivor. Later, that block is
damaged on the survivor. It reads `EIO` for good, although the first server returns with the acknowledged version. No read is wrong.

**Cause.** The new owner continues from the survivor's state, with the unacknowledged write. The spare joins after that write, so it gets it only by
its [full copy](../../docs/spares.md), and the disk serves meanwhile. A client may have read the new content, so the returning server's sync must replace the old one.

**A wrong guess.** The first explanation was that such a write never reaches the spare. In eight reduced scenarios, the spare had it after 5 s. The loss needs damage before that copy.

**Verdict.** It takes an absent server and damage, which two copies [do not promise](../../docs/promises.md#what-the-copies-survive) to survive. But it is no limit of the fault model, because waiting
would close it: the spare could copy the survivor's writes above the watermark before the segment serves. That was not tried. It would lengthen the stall of such a failover. [A design](adopted-write.md) lists the options.

**Test.** `AdoptedWriteTest.KnownBugDamageBeforeTheSecondCopyLosesTheBlock`.
