# clients-8: an extension overtook an accepted snapshot

**Found by** an independent tester (a model) of the clients.

**Symptom.** A tenant requests a snapshot and then an extension, while the metadata servers pause. Cinder lists the snapshot with the old size, but it has the new one, so a volume of the listed size cannot be created from it.

**Cause.** Only a reimage and a revert waited for the snapshots and clones that Cinder had accepted.

**Fix.** An extension waits for them too.

**Cost.** That wait, of at most 600 s.

**Test.** `test_extension_waits_for_an_accepted_snapshot`.
