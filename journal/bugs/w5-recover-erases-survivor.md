# W5: `disk recover` erased the segments of a server that paused

**Found by.** An independent test of the operators' commands.

**Symptom.** Two neighbours were lost. A third server paused for under a second as `disk recover` started, and
its intact segments became zeros.

**Cause.** `Reconciler::GetFacts` set `accepts_data_loss` for every segment that had not entered
`recovery_generation`.

**Fix.** The leader keeps the acceptance in `AcceptedLosses`. It covers the segments that were unavailable at
the command's first request, and in them only the stores that have been down ever since. The command waits
until those outages are 5 s old, so a server that restarts just before it is not given up either.
`ExpelLostHomes` and the dropping of a possible last copy use the same rule.

Naming the lost servers on the command line would be exact, but would break the documented command.

**Cost.** The command takes up to 5 s longer after a failure or an election. No change of format or protocol.

**Tests.** `PartialLossTest` in `loss_acceptance_test.cc`. Both cases read zeros without the fix.
