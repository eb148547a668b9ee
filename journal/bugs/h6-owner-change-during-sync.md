# H6: a change of owner ended the spare's cover

**Found by** independent tests of replication, of recorded histories and of the core.

**Symptom.** The survivor fails, and the segment waits, in two histories. The owner changed while the returned replica was syncing. Or the spare
restarted after a change of owner and an overflow of its change log.

**Cause.** Only change logs and the spare's memory showed which writes a change of owner had kept. `PrepareMerge` took every change of an
earlier generation for an abandoned one.

**Fix.** `SegmentConfig::generation_ends` keeps the last write of each generation in which a run ended, until all replicas are current. A replica that
ends a run checks it there, and stores the result as `Gap::has_linear_history`, which outlasts its change log. See [the design](../joint-copies.md).

**Cost.** Up to 32 versions in a degraded segment's config, and one flag on the device, from feature level 2. Before that level, a spare that has
trimmed the generation of the bypass covers only if no later generation but the present one has writes.

**Tests.** `JointCopyTest.ReplicaMergesAfterAChangeOfOwnerDuringItsSync`, `SyncingReplicaMergesAfterRestartsChangesOfOwnerAndOverflows` and
`RestartedSpareCoversATrimmedGeneration`.
