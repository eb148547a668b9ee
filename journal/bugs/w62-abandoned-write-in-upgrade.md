# W62: during an upgrade, an abandoned write destroyed the last intact copy

**Found by** an independent tester (a model) of takeovers. It was a known issue.

**Symptom.** One idle gateway of 0.5.0 holds the cluster at feature level 2. There, [an abandoned write](abandoned-overwrite.md) of a block that is
damaged on the other replica loses the block, although both storage servers are upgraded.

**Cause.** A store kept replaced data only from level 3, although that data is local to its device.

**Fix.** It keeps the data at every level. The returning server restores its own record, and a peer of 0.5.0 then fetches that by its checksum.

**Cost.** A device gets format 3 with its first write, so its server cannot return to 0.5.0. A gateway of 0.5.0 sends a watermark only with its next
write or lease renewal, and does not order overwrites, so its writes to nearly full devices can wait, at worst until that gateway is upgraded or space is freed.
It takes `kNeedsWatermarkFlag` for a block limit, which throttles the segment until the next reply. A storage server that still runs 0.5.0 keeps the defect.

**Test.** `AbandonedOverwriteDuringUpgradeTest.BlockIsRestored`, which was an expected failure. The wait is the expected failure
`FullDeviceOverwriteTest.KnownBugOverwritesOfOlderGatewaysWaitForEachOther`. Two servers each hold the replaced data of a write that the other cannot take, and neither may free it.
