# A long read hung behind another connection's probe

**Found by** an independent test of the [fix for W4](w4-abandoned-writes.md), which caused it. No release has it.

**Symptom.** Over TCP, a read of more than 2 MiB with a contiguous reply never ended if it had waited in `ConnectionFence`.

**Cause.** Such a read waits until its connection has no operation. At the retry, it counted its own first operation.

**Fix.** It waits only for the operations of earlier requests.

**Cost.** None.

**Test.** `NbdConnectionOrderTest.LongReadContinuesAfterTheProbeOfAnotherConnection`.
