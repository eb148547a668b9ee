# clients-1: after an upgrade, an older `petal` timed out without the reason

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** Once feature level 4 is committed, `disk import`, `disk export`, `snapshot rollback` and `disk flatten` of 0.6.0 wait for their timeout, and point to `petal status`.

**Cause.** The leader admits an older administrator, but refuses the temporary gateway of its command, which reports no such refusal.

**Fix.** The leader refuses the request with which each of those commands announces its gateway. The upgrade steps name the machines that run commands first.

**Still open** (gateway-3, from an independent tester of this fix). The import and export of 0.5.0 announce no gateway, and still time out. A refused flatten of 0.6.0 stays `paused` until a new command repeats or cancels it.

**Cost.** None.

**Test.** `test_older_command_that_needs_a_gateway_is_refused_with_the_reason`.
