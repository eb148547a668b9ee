# E29: damage that large reads or seals find drains no device

**Found by** an independent tester (a model) of the block store, and by one failure in 60 runs of `test_background_scrub_repairs_bit_rot`.

**Symptom.** A device with 640 damaged blocks was not reported as failing. In the test, three damaged blocks counted as one checksum error.

**Cause.** Four callers of the store counted errors, each in its own way. A client read counted once, however many of its blocks were damaged. The tail check of a seal,
the repair of neighbouring blocks, a sync and a partial write counted nothing, and had restored the block before the scrub reached it.

**Fix.** `BlockReader::VerifySlot`, through which every verified read passes, reports each damaged block to the `IntegrityReporter`. That counts it once in each scrub pass.

**Cost.** Up to 1.2 MiB of memory for a device with damage. `petal_storage_checksum_errors_total` counts blocks, and no longer repeated reads of one block.

**Tests.** `ChecksumErrorTest`, `FailingDeviceTest.DamageThatLargeReadsFindDrainsItsDevice`.
