# A deep queue took healthy hard drives offline

**Found by** an independent test of the core.

**Symptom.** On devices of 250 IOPS, a sequential read of randomly written data took every device offline, and write sets shrank to one server.
A delta sync took the survivor offline, and a merge under a seal its spare, so that the merge never ended.

**Cause.** An operation's age counted from its submission, so 500 queued reads exceeded `device_timeout`.

**Fix.** `HangDetector` counts from the time at which an operation became the oldest. Each operation before it explains at most 50 ms, so a device that
has become very slow still goes offline. "No completion for `device_timeout`" was rejected: it misses a stuck write beside reads that complete.

**Cost.** One queue entry and up to two clock reads for each device operation. A guest's request still waits for the queue before it.

**Test.** `DeepQueueTest.QueueOfAHardDriveTakesNoDeviceOffline`.
