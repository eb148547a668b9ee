# Damage that a copy found was never reported

**Found by** an independent test of the core.

**Symptom.** A move reads 2,048 corrupted blocks before any client or scrub does. They are restored, and `status` has no `checksum_errors`.

**Cause.** Only client reads and the scrub counted errors.

**Fix.** `SendRecords` counts the errors with which a replica's damage begins. It omits records that were installed as damaged, which are no fault of
this device, and repeated requests for known damage. So the count is a lower bound.

**Cost.** None.

**Test.** `ScatteredDamageTest.DamageThatACopyFindsCountsOnlyAgainstItsSource` failed before. The reproduction script passes.
