# clones-1: an increment of a clone had zeros where its recovered parent had data

**Found by** an independent tester (a model) of clones. It is a variant of W52, and 0.6.0 has it too.

**Symptom.** A clone writes a hole of its parent, takes a snapshot, and trims the range. `disk recover --include-clones` gives the parent data there,
which the clone then shows. `snapshot diff` listed the range as `zero`, and an increment restored zeros. Every command succeeded.

**Cause.** The list of changes reports tombstones and whiteouts alike as zeroed, but a clone's tombstone shows the parent.
The export computed the new digest from the same zeros, so the import accepted them.

**Fix.** For a clone, `CompareSnapshots` looks up the zeroed ranges in the snapshot's extents, which include the parent's, and marks the allocated parts as data.
A [rollback](clients-4-rollback-keeps-parent-data.md) had the same mistake. The NBD bitmap does not distinguish zeros from data.

**Rejected.** Listing every zeroed range of a clone as data would change the output of `snapshot diff` for ordinary trims.

**Cost.** The comparison of a clone with zeroed ranges also lists extents, which can need the parent's servers.

**Test.** `FlattenAfterRecoveryTest.IncrementHasWhatATombstoneShows`.
