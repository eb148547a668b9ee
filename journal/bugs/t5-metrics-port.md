# T5: a restarted daemon could be left without metrics

**Found by** a run of the tests on a loaded machine, under ASan.

**Symptom.** After `cluster down` and `cluster up`, a scrape's connection was reset.

**Cause.** A daemon unlocked its pid file when `RunDaemon` returned, but its detached metrics thread held the port until
the process exited. After a slow exit, such as a leak check, the next process found the port in use and ran without
metrics. A scrape then reached the old process's backlog. The order is shown by the test; that it caused this failure is inferred.

**Fix.** The metrics thread is joined before the pid file is unlocked. An independent test of the fix found that a scrape then delayed the
exit by 2 s for each stopped thread, so a dropped collection now ends at once.

**Cost.** A daemon serves no metrics during its handover of up to 2 s.

**Test.** `DaemonDeathTest.MetricsAddressIsFreeOnceThePidFileIsUnlocked`.
