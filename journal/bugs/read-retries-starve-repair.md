# Reads of damaged blocks starved the repair that they waited for

**Found by** an independent test of the operator's tools.

**Symptom.** Reads waited for a server that had the intact copy of their blocks. After its return, the sync ran at 7 KiB/s, and they kept waiting.

**Cause.** A reply that reports damage grants a lease, which reset the retry delay to 2 ms. The retries saturated the sync's source, and closed its repair window.

**Fix.** Each read doubles its own delay for a damaged replica, up to 4 s. A new view still retries at once.

**Cost.** A read can notice a block that is restored without a change of config up to 4 s late.

**Test.** `DamagedReadTest.ReadThatWaitsForAnIntactCopyLeavesTheDeviceIdle`.
