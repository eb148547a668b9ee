# E33: a handover is refused while ICMP errors hide all storage servers (open)

**Found by** an independent tester (a model) of the handover.

**Symptom.** The command fails, and the old process continues.

**Cause.** The successor takes the failed connections for a refusal of its credential.

**Tried.** No fix yet.

**Test.** The expected failure `HandoverBugTest.KnownBugUnreachableServersPreventAHandover`.
