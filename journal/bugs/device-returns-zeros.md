# A device that returned none of its data counted as a copy

**Found by** an independent test of the operators' tools and devices.

**Symptom.** A drive accepted writes, and its reads returned zeros, or failed everywhere but in its first block. Health stayed `ok`.

**Cause.** After a checksum error, `DeviceMonitor::TestReads` passed if any of the first six blocks could be read, whatever its content.

**Fix.** One of the four commit slots must return a commit block. After a failure the store commits again, so damage to only those slots heals.

A drive that returns its commit blocks and no data [needed a further test](device-returns-no-data.md).

**Test.** `DeviceThatReturnsOnlyZerosCountsAsNoCopy`.
