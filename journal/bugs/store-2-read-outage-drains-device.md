# store-2: a short read outage drains a healthy device

**Found by** an independent tester (a model) of the fix of [E29](e29-read-repair-hides-failing-device.md), which caused it.

**Symptom.** A drive failed all reads for 0.2 to 1 s, beside large reads. It counted up to 1,080 checksum errors, and was drained in three runs of six.

**Cause.** Each block of each failed read counted as damaged, and was then rewritten from the peer.

**Fix.** An unreadable block counts only if the device can read its superblock directly afterwards. So the end of an outage counts at most one block for each device read in flight.

**Cost.** One more read for each unreadable block.

**Test.** `BlockStoreTest.ReadErrorsOfTheWholeDeviceAreNoDamage`.
