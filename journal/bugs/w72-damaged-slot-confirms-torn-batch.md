# W72: a damaged obsolete commit block confirms a torn batch (open)

**Found by** an independent tester (a model) of old images.

**Symptom.** One obsolete commit block is damaged on each device, and a power loss tears an overwrite. The acknowledged version of that block gives `EIO`.

**Cause.** `FindLastCommit` takes an invalid next slot for a confirmation. An acknowledged batch with a damaged block and a damaged confirmation looks the same, and dropping that would return old data.

**Tried.** Only designs. Dropping the batch with a loss mark turns the error into a wait for `server trust`. Reading the next slot before each batch only shortens the window. A full fix needs a second sign that
batch n + 1 has begun, such as a marker in slot n + 2. That changes the format, adds a write to each batch, and the two slots must not share a request that a power loss can destroy.

**Test.** The expected failure `LastBatchTest.KnownBugTornBatchBeforeAnUnreadableSlotIsKept`.
