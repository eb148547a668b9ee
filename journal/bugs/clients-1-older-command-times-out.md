# clients-1: after an upgrade, an older `petal` timed out without the reason

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** Once feature level 4 is committed, `disk import`, `disk export`, `snapshot rollback` and `disk flatten` of 0.6.0 wait for their timeout, and point to `petal status`.

**Cause.** The leader admits an older administrator, but refuses the temporary gateway of its command, which reports no such refusal.

**Fix.** The leader refuses the request with which each of those commands announces its gateway. The upgrade steps name the machines that run commands first.

The import and export of 0.5.0 announce no gateway (gateway-3, from an independent tester of this fix). The leader therefore also refuses an older command
that creates a temporary disk or snapshot, or detaches a temporary gateway that never registered.

**Not covered.** An export of a snapshot by 0.5.0 sends only a query before it waits, which looks like `disk show`. It prints the reason only after its timeout.
A refused flatten of 0.6.0 stays `paused` until a new command repeats or cancels it.

**Cost.** None.

**Tests.** The two `refused_with_the_reason` tests in `test_mixed_releases.py`. `test_export_of_a_snapshot_by_0_5_0_is_refused_before_its_timeout` is expected to fail.
