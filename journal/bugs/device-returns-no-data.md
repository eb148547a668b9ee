# A drive that returned its metadata but no data counted as a copy

**Found by** independent tests of devices.

**Symptom.** Every read of a drive's data area fails. Health stays `ok`, and each block is restored without end. An idle drive that fails
every read at once stayed `up` for up to a minute.

**Cause.** `DeviceMonitor::TestReads` read only commit blocks, nothing read data between the steps of the scrub, and `StartIdleRead` ignored its result.

**Fix.** After an error, the monitor also reads up to 32 sampled blocks. If none is intact, it stores 16 new blocks in a reserved replica and reads them back, and then 240 more. The device is down while none is intact.
A failed idle read starts that test, and the scrubber verifies at least one block a minute.

Rejected: judging by the sample alone. That would take a working device offline after a one-time loss, and so prevent its repair.
The first version had no sample. An independent test showed that the new blocks then fell into a freed defect of 4 MiB, which kept the device offline.

**Cost.** One read for each second with a checksum error, and 1 MiB of writes a second while the test fails. A device that is completely full, or holds an only copy, is not tested.

**Tests.** `DeviceThatReturnsOnlyMetadataCountsAsNoCopy`, `DeviceWithIntactDataStaysInUseIfNewDataHitsItsDefect` and `IdleDeviceIsOfflineWithinSeconds` failed before.
