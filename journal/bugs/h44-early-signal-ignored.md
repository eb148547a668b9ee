# H44: an import from an idle pipe ignored an early signal

**Found by.** An independent tester (a model) of clones and backups.

**Symptom.** `disk import -` that got `SIGTERM` while it created its disk then waited for its input without a limit.

**Cause.** The command relied on `EINTR`, which only a call that is already blocked gets. Writing to a full pipe and opening a
FIFO had the same fault.

**Fix.** After the first signal, `SIGALRM` interrupts the main thread every second, which covers every blocking call.

**Rejected.** Checking the flag before each call: a signal between the check and the call is still lost.

**Cost.** Such a command ends up to 1 s after the signal.

**Tests.** `ImageReaderDeathTest.EarlierSignalEndsTheReadOfAnIdlePipe`.
