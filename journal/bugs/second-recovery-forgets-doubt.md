# A second metadata recovery served a segment that the first had stopped

**Found by** an independent test of the operators' tools.

**Symptom.** A segment awaited `disk recover` after `metadata recover --accept-data-loss`. The metadata was lost again before the new
leader's first backup. After the second recovery, the segment served overwritten data. This repeated on real processes.

**Cause.** Only the segment's config held the first verdict. The new leader also told the stores that the lost devices were removed, so
the second recovery no longer counted them.

**Fix.** The disk record, of which each of the disk's stores has a copy, lists those segments and the generation that the recovery began. A listed
segment stays unavailable until a replica has reached that generation, which needs `disk recover`. If a store has had no update since the first
recovery, removed devices count as holding data.

**Cost.** Two fields in the disk record. A verdict of an earlier release is not in that record.

**Tests.** `SecondRecoveryTest`, `MissingStoresTest` and `test_segment_awaits_disk_recover_across_a_second_metadata_recovery`.
