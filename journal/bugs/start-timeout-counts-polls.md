# A busy machine lengthened the timeout of a starting device

**Found** after the fix for [a slow device at the start](dying-device-blocks-start.md). Commit `df8c2da` names no finder, and no failing run.

**Cause.** `WaitForStore` counted each poll as 5 ms of the device's silence, however long the poll took.

**Fix.** It counts the elapsed time, up to 50 ms for each poll. The rest is time in which the thread was busy.

**Test.** The commit adds none. `test_slow_device_delays_no_other_thread_for_long` bounds that wait.
