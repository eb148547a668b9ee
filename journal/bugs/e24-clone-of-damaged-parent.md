# E24: a clone is `ok` while its parent has a lost block (open)

**Found by** an independent tester (a model) of the OpenStack drivers.

**Symptom.** Reads of that block fail, and `status` counts no disk at risk.

**Cause.** A clone's health includes its ancestors' segments, but not their damage.

**Tried.** No fix yet.

**Test.** The expected failure `FaultBugTest.KnownBugCloneOfAParentWithALostBlockIsHealthy`.
