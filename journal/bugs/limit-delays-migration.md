# A disk limit lengthens a migration's downtime

**Found by** an independent test of the clients.

**Symptom.** With 16 MiB queued under `--bandwidth 1M`, the VM was stopped for 8 to 16 s. docs/fairness.md said that a migration never waits for a limit.

**Cause.** QEMU stops the processors, and then waits for the requests in flight.

**Result.** The statement cannot hold over NBD: that wait sends no message, so the gateway cannot tell it from a guest that waits for its
own requests. The document now says to clear a low limit first.

**Test.** `test_limit_does_not_lengthen_the_downtime_of_a_migration` is its expected failure.
