# W72: a damaged obsolete commit block confirms a torn batch

**Found by** an independent tester (a model) of old images.

**Symptom.** One obsolete commit block is damaged on each device, and a power loss tears an overwrite. The acknowledged version of that block gave `EIO`.

**Cause.** `FindLastCommit` took an invalid next slot for a confirmation. Only one block was written between "the batch may be torn" and "the batch is acknowledged", so an acknowledged
batch with a damaged block and a damaged confirmation looked the same. A damaged commit block before a torn batch, or before a torn commit block, failed the whole device.

**Fix.** From format version 4 on, each commit is two equal blocks, in one request, and two such pairs alternate in the four slots. If either slot of the next pair has its earlier content, the batch
was not acknowledged, and is verified. The last byte of a commit block names its mode, and a last single block announces the first pair, so a crash during the change is harmless.
`Open` completes the last pair before it writes another.

| rejected | reason |
|---|---|
| Return the previous version of the torn block. | If the batch was acknowledged, that is old data. |
| Drop the batch with a loss mark. | After a power loss of the whole site, the segment waits for an operator. |
| Read the next slot before each batch. | It misses damage while the device is idle or off. |
| A marker in slot n + 2. | It needs a second request for each commit. |

**Cost.** Each commit writes 4 KiB more, in the same request: a lone 4 KiB write without the intent log writes 20 KiB instead of 12. Feature level 4 raises each device to format version 4;
until then the defect remains.
On a nearly saturated device that is limited by bytes, a heavy disk's queue then grew, because too few of its writes shared a commit. Its [smallest window](../../docs/fairness.md) is now twice as large while it writes, which can delay light disks.

**Tests.** `CommitPairTest`, `CommitModeTest`, `CrashTest.PowerLossBesideADamagedCommitBlockLosesNothing`, `CrashTest.RecoversAPrefixWithCommitPairs`.
