# Seed 11002505: a recovery drops an attachment whose disk record was delayed (open)

**Found by** the simulator. The fix of [W50](w50-recovery-forgets-request-ids.md) causes it; 0.6.0 does not have it.

**Symptom.** Every node restarts, so the disk gets a new owner. The metadata is lost 5 s later. `metadata recover` warns that the disk's attachments are lost, and its requests fail until it is attached again. No data is wrong.

**Cause.** A store writes its disk records only after its table of request IDs, and rewrites all 256 KiB of that table when it registers. A store at its limit of pending bytes refuses a part, and repeats it only at the
next update or after 5 s. Meanwhile it accepts the new owner's writes. The recovery finds a generation that no record has, and cannot know that the listed gateway is still its owner.

**Why it is open.** It needs every store of the disk at that limit, which is 64 MiB in the daemon and was 16 KiB in this seed, and no backup since. It was found too late for a tester to check a fix.
A store could repeat the write as soon as its pending bytes are durable.

**Tests.** The expected failure `SaturatedStoreRecordTest.KnownBugRecoveryDropsTheAttachmentOfADelayedRecord`, and its control `DelayedRecordTest.RecoveryAfterARestartKeepsTheAttachment`.
