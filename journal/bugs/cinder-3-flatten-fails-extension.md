# cinder-3: an extension failed while a clone of the volume was flattened

**Found by** an independent tester (a model) of the Cinder driver. The fix of [clients-8](clients-8-extension-overtakes-snapshot.md) had caused it.

**Symptom.** A clone's flatten takes over 600 s. An extension of its source waits, and ends in `error_extending`. A reimage or revert waited in the same way.

**Cause.** The driver waited until the clone was no longer `creating`, which includes its flatten.

**Fix.** It waits only until the clone's disk exists.

**Cost.** None.

**Test.** `test_extension_does_not_wait_for_the_flatten_of_a_clone`.
