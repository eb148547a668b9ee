# A drive that returned its metadata but no data counted as a copy

**Found by** independent testers (models) of devices.

**Symptom.** Every read of a drive's data area fails. Health stays `ok`, and each block is restored without end. An idle drive that fails
every read at once stayed `up` for up to a minute.

**Cause.** `DeviceMonitor::TestReads` read only commit blocks, nothing read data between the steps of the scrub, and `StartIdleRead` ignored its result.

**Fix.** After an error, the monitor also stores 16 new blocks in a reserved replica and reads them back, and then 240 more. The device is down while none is intact.
A failed idle read starts that test, and the scrubber verifies at least one block a minute.

Rejected: judging by a sample of the stored blocks. That would take a working device offline after a one-time loss, and so prevent its repair.

**Cost.** 64 KiB of writes for each second with a checksum error, and 1 MiB a second while the test fails. A device that is completely full, or holds an only copy, is not tested.

**Tests.** `DeviceThatReturnsOnlyMetadataCountsAsNoCopy` and `IdleDeviceIsOfflineWithinSeconds` failed before.
