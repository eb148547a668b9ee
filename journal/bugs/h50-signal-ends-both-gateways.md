# H50: a signal to a successor ended both gateways

**Found by** an independent tester (a model) of the handover.

**Symptom.** `SIGINT` or `SIGTERM` reaches `petal gateway --take-over` before the commit. The handover completes, and then the successor stops, with exit code 0.

**Cause.** The successor blocked both signals, and first looked at them once it was the only gateway.

**Fix.** They interrupt each of its waits. While it waits for the commit, it must not give up if the old process has sent that. It therefore shuts its socket down for
reading, after which the old process's message fails, and continues only if the message has already arrived.

**Cost.** None.

**Test.** `test_signal_before_the_commit_ends_only_the_successor`.
