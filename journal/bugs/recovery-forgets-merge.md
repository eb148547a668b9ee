# A recovery forgot that a replica was merging

**Found by.** An independent review of the operators' tools, by reading.

**Symptom.** The spare and the metadata were lost during a merge. The segment then waited for `disk recover`, although the
merging replica and the returned survivor together had every write.

**Cause.** `RebuildConfig` made that replica `current`, and a seal copies from an older replica only to one that is `merging`.

**Fix.** It is `merging` if it alone has the newest writes, and another replica is complete up to the start of its run.

**Cost.** None. Since [a later fix](stopped-spare-hides-lost-survivor.md), the segment needs `disk recover` again unless the state shows that no missing store can have continued.

**Tests.** `SlowMergeEvidenceTest.DiskRecoveryCombinesAMergingReplicaAndTheSurvivor`.
