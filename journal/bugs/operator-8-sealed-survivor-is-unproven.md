# operator-8: after a recovery, a disk waited for a server that had never restarted

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A server had the only copy of a segment, which was sealed when the metadata was lost. After `metadata recover`, the disk waited for `server trust` of that server.

**Cause.** The recovery read a replica's admission from its config, which a sealed replica does not report.

**Fix.** The inventory reports the admission separately.

**Cost.** None.

**Test.** `LoneWriteTest.SealedReplicaOfARunningServerStaysProven`.
