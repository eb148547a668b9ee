# witness-9a: a handover hid the lag of a gateway's clock

**Found by** an independent tester (a model) of the witnesses. It is a gap in the fix of KM7.

**Symptom.** A partitioned gateway's clock omitted a suspension, and another gateway took the disk. After a handover directly before or after the suspension, the successor read old data.

**Cause.** The successor inherited the leases, but neither the bounds of the clock offsets nor the verdict that had voided a lease.

**Fix.** The saved state has the bounds, and omits a void lease. A predecessor of 0.6.0 has no bounds, so a lag during its last lease is still missed.

**Cost.** None.

**Tests.** `ClockLagTest.SuccessorOfASuspendedOwnerReadsNothingAfterATakeover` and `SuccessorInheritsNoVoidLease`.
