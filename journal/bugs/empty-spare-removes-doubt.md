# An empty spare confirmed a stale replica in a recovery

**Found by** an independent test of the operators' tools.

**Symptom.** A server left, and then its spare, before the next write. The two that continued were lost with the metadata.
`metadata recover --accept-data-loss` served the old data.

**Cause.** Any two servers at the newest version removed the doubt, and a spare starts at the version of the replica that it covers.

**Fix.** Only complete replicas count. Two complete ones that were both bypassed at one version still pass, and the command then only names the disk.

**Cost.** After the loss of two servers, a segment with a survivor and its spare needs `disk recover`, which loses nothing.

**Test.** `FiveServerEvidenceTest.SpareThatLeftBeforeItsFirstWriteConfirmsNoReplica`.

Another test found the same mistake in the command's warning, which also ended after eight disks. It now counts only complete replicas,
and names every disk: `DiskIsNamedIfOnlyAnEmptySpareConfirmsItsReplica`.
