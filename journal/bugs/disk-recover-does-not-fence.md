# `disk recover` does not fence a gateway that is partitioned with the whole write set

**Found by** an independent test of the operator's tools.

**Symptom.** A gateway and both servers of a segment are cut from the rest. An operator takes them for lost, and recovers the disk. The old
gateway still reads the old data, and acknowledges writes that are lost (P3). The runbook said that the command fences it.

**Cause.** The segment restarts on other servers, and no message reaches the old write set.

**No fence is possible.** That side sees exactly what it sees when all other nodes are down, and P8 then requires it to serve without a time limit.
Since 0.6.0, the command [refuses instead](../recovery-without-guesses.md).

**Test.** `RecoveryIsRefusedWhileTheFormerOwnerMayRun`.
