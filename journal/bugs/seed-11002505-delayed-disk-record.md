# Seed 11002505: a recovery dropped an attachment whose disk record was delayed

**Found by** the simulator, in seeds 11002505 and 11017121. The fix of [W50](w50-recovery-forgets-request-ids.md) caused it.

**Symptom.** Every node restarts, so the disk gets a new owner. The metadata is lost within 5 s. `metadata recover` warns that the disk's attachments are lost, and its requests fail until it is attached again. No data is wrong.

**Cause.** A store writes its disk records only after its table of request IDs, and rewrites all 256 KiB of that table when it registers. A store at its limit of pending bytes refused a part, and repeated it only at the
next update or after 5 s. Meanwhile it accepted the new owner's writes. The recovery found a generation that no record has, and could not know that the listed gateway was still its owner.
It needed every store of the disk at that limit, which is 64 MiB in the daemon and 16 KiB in both seeds.

**Fix.** The store repeats the refused writes as soon as its pending bytes are durable, and queues the clients' writes until then (`LocalStore::RetryBeforeClientWrites`). So the record precedes the data of its generation.

**Rejected on paper.** A retry without that queue lets a client's write take the space that an earlier commit frees, and so precede the record. Exempting the records from the limit lets a hung device accumulate them without a bound.

**Cost.** At that limit, the clients' writes wait for one more commit after a map update that changes a record.

**Tests.** `SaturatedStoreRecordTest.RecoveryKeepsTheAttachmentOfADelayedRecord`, which was an expected failure, and `DelayedRecordPowerLossTest`, in which the site loses power right after the new owner's first write.
