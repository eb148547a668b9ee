# Concurrent writes took each other's space grants, and got `ENOSPC`

**Found by** `test_import_fits_up_to_the_usable_capacity_of_the_empty_cluster`, which failed in about one run of 40 on a busy machine, also with 0.6.0.

**Symptom.** An import of 99% of the usable capacity fails with `ENOSPC`.

**Cause.** Near the capacity, each write asks the leader for space. A grant goes to the devices, not to the write, and the next grant withdraws what is unused. A trace showed that the leader
had refused nothing: a write lost 16 grants in 0.3 s to the import's other writes, and gave up.

**Fix.** For 10 s, a grant does not count as an attempt while other writes of the disk wait for space too.

**Not fixed.** Writes of different gateways: [H54](h54-enospc-below-capacity.md).

**Cost.** None for a write that the leader refuses.

**Test.** `SpaceGrantTest.ConcurrentWritesBelowTheUsableCapacityAllGetSpace`.
