# A recovery overlooked a leader behind a slow link

Suspected in an independent test of metadata recovery, and reproduced in the simulator.

## How it showed

With 150 ms of latency to the running majority, `metadata recover --accept-data-loss` fenced the stores that reached it.

## Cause

It looked for a leader twice, each time for 100 ms on new connections.

## Fix

It looks throughout the survey, on the same connections and with a growing timeout. A store that its server names but
that does not answer now also counts as missing.

## Cost

None.

## Tests

`RecoveryEvidenceTest.LeaderBehindASlowLinkPreventsTheRecovery`.
