# 1.6: a recovery with an old backup served stale data

Found by a reviewer (a model) among the limits in the documents.

## How it showed

A server was bypassed after the backup, and the survivor and the spare were lost. With `--accept-data-loss`, the stale
replica served.

## Cause

Only the backup's config could mark a segment as lost.

## Fix

A segment also needs `disk recover` if one server alone holds its newest version, and a write set of missing devices is
possible: two servers are missing, or no other server is left to have held a spare.

Two cases leave no trace, and are the loss that the flag accepts: writes with one copy on the only missing server, and
two present replicas that were both bypassed at the same version.

## Cost

A cluster of two servers that loses one together with its metadata needs `disk recover`, even if the other was current.

## Tests

`RecoveryEvidenceTest.StateThatIsOlderThanABypassProvesNothing`.
