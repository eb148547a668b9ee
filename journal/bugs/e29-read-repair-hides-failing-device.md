# E29: damage that large reads find drains no device (open)

**Found by** an independent tester (a model) of the block store.

**Symptom.** A device with 640 damaged blocks is not reported as failing.

**Cause.** A read counts as one checksum error, however many of its blocks are damaged.

**Tried.** No fix yet.

**Test.** The expected failure `FaultBugTest.KnownBugDamageThatLargeReadsFindDrainsNoDevice`.
