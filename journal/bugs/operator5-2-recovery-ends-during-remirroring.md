# operator5-2: `disk recover` failed while its re-mirroring made progress

**Found by** an independent tester (a model) of the operator's tools. It came with the fix of store-6.

**Symptom.** A block was damaged, and the other copy's server was dead. If re-mirroring the segment took over 21 s, the command failed and advised adding a server, although it is documented to wait while it makes progress.

**Cause.** Only a catch-up under a seal postponed the command's stall timeout, and this copy runs in the background.

**Fix.** The timeout is also postponed while a segment that the command covers has a syncing replica on a running store, and the cluster's repair copies data.

**Cost.** The leader knows no rate for one segment. If that copy is stuck, the command fails only once other repairs have ended, or at its `--timeout`.

**Test.** `LastCopyTest.RecoveryWaitsWhileItsRemirroringMakesProgress`.
