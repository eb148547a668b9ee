# operator-4: an increment could not be imported from a block device

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `disk export --since` wrote to a block device, and `disk import --incremental` always refused that device.

**Cause.** The import refused any byte after the increment's end, to catch concatenated increments.

**Fix.** On a block device, it refuses only the signature of another increment there.

**Rejected.** Refusing the export: the documents promise block devices.

**Cost.** None.

**Tests.** `test_increment_on_a_larger_block_device`.
