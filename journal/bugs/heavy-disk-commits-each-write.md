# A heavy disk's backlog took over 1 s to drain after a fault

**Found by** a scenario test, after the fix of [W3](w3-damaged-last-batch.md). It failed with 4 of 16 seeds before that fix, and with 8 after it.

**Cause.** With a window of 1, each small write paid for a whole commit.

**Fix.** Up to three consecutive small writes leave the queue together, and share a commit.

**Test.** `SerialDeviceTest.LoadedDeviceThatBecomesSlowIsBypassedBeforeItsQueueGrowsLong`. It still failed with 2 of 16 seeds, for
[a late bypass](late-bypass-of-slow-device.md).
