# E33: a handover was refused while ICMP errors hid all storage servers

**Found by** an independent tester (a model) of the handover.

**Symptom.** The command fails, and the old process continues.

**Cause.** The successor takes the failed connections for a refusal of its credential.

**Fix.** Only a failure after the connection is established counts as a refusal. The old check also stopped a successor in another network namespace, so that is now a fixed setting.

**Cost.** None.

**Test.** `HandoverStateTest.UnreachableServersPreventNoHandover`.
