# E24: a clone was `ok` while its parent had a lost block

**Found by** an independent tester (a model) of the OpenStack drivers.

**Symptom.** Reads of that block failed, and `status` counted no disk at risk.

**Cause.** Damage lowered a disk's health only through its problem, after the health had been passed on to clones and counted.

**Fix.** Damage is part of the disk's own health. So clones inherit it, and both count as at risk.

**Cost.** A clone that has overwritten the block is `degraded` too.

**Test.** `FaultBugTest.CloneOfAParentWithALostBlockIsAtRisk`.
