# gateway-1: the growth of a store took the flush error of a batch

**Found by** an independent tester (a model) of the fix of [W65](w65-flush-error-reaches-other-writer.md).

**Symptom.** A device file is enlarged while the host's file system is briefly full. An acknowledged block is lost, with health `ok`.

**Cause.** `StoreGrower` is a third writer, and did not use the `FlushMonitor`, which belonged to the `LogWriter`.

**Fix.** The store owns the monitor, and all three writers use it. The other writes of a store precede its first batch.

**Cost.** None.

**Test.** `FullHostTest.FailedFlushOfAGrowthRepeatsTheBatch`.
