# witness-16: killed processes wait for a gateway that has no disk (open)

**Found by** an independent tester (a model) of [W70's fix](w70-moved-member-returns-as-intact.md#a-trusted-copy), which causes it. 0.6.0 serves.

**Symptom.** A cluster has two storage servers, and its only gateway runs on the machine of one. Every process is killed, and that machine stays away. Commands wait until it returns, or for `server trust`.
With three metadata servers, one of them must stay away too. The promise that all but any one server suffice has no such exception.

**Cause.** With two storage servers, the proof needs a gateway whose machine has not rebooted in place of the missing server.

**Why it is open.** The running nodes have the same data as after a trusted copy of the metadata server has written to the missing server. Serving here would return old data there.
No rule that separates the two has been built.

**Test.** The expected failure `TwoServerProofTest.KnownBugKilledProcessesWaitForAGatewayWithoutDisks`.
