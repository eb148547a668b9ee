# H39: the undo of a growing import needed space

**Found by.** An independent tester (a model) of clones and backups.

**Symptom.** An incremental import that grew a clone met a full cluster, and could not be undone.

**Cause.** The undo trimmed the whole added range, also what the import had not written. In a clone, zeroing a partial last block
writes that block, which needs space.

**Fix.** A restore trims only where the disk has data. The list of changes already says so, so this takes no request.

**Rejected.** Exempting that write from the space check: it would apply to guests too, and a full device must refuse new blocks.

**Cost.** None.

**Tests.** `test_growing_import_into_a_clone_is_undone_in_a_full_cluster`.
