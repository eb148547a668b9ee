# A paused server stayed replaced after its successor had stopped

**Found by** an independent test of the operators' tools.

**Symptom.** A process with empty devices took a paused server's name, and was stopped. The original ran again, but got no data, and health
stayed `degraded`.

**Cause.** Only the registration of a new boot gave a store its label back. If the state had forgotten the store meanwhile, the process counted
as a refused copy, and waited for `expulsion_timeout`.

**Fix.** A running store takes its label back once its successor has been down for 10 s, in both cases.

**Cost.** A field in a command, at feature level 2.

**Test.** `DisplacedServerTest`.

**Regression.** A test of this fix let the successor reboot for 15 s, beside another failure. It was refused although it had an only
copy. A replaced store is now admitted if a segment needs it: `SuccessorWithAnOnlyCopyIsAdmittedAfterTheOriginalHasItsLabelBack`.
