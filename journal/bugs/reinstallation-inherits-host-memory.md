# A new cluster inherited the host memory of a deleted one

**Found by** a developer (a model) who reran upgrade tests at the same paths.

**Symptom.** A cluster was deleted, and 0.5.0 was installed with the same configuration paths, without a reboot. After its upgrade, the healthy cluster reported `metadata_rolled_back` and refused commands.

**Cause.** Only the user and the path identified host memory. 0.5.0 does not overwrite it, so the last commits of the deleted cluster refuted every member of the new one.

**Fix.** In all three roles, a segment records a hash of its `cluster_id`. Another cluster at that path gets its own segment, and leaves the first unchanged,
so a start with a wrong cluster configuration erases no witness. An empty data directory of the same cluster is refuted as before.

**Rejected.** Putting the ID into the name of every segment: an upgrade from 0.6.0 would count as a reboot.

**Cost.** A segment that only 0.6.0 has used has no hash, and belongs to the next cluster that opens it, as before. If 0.6.0 runs a new cluster in the segment of another,
its upgrade counts as a reboot, unless it is a gateway's handover.

**Tests.** `test_reinstallation.py`, and the three `HostMemoryTest` cases with `Cluster` in their names.
