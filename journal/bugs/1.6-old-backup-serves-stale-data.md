# 1.6: a recovery with an old backup served stale data

Found by a review among the limits in the documents.

## How it showed

A server was bypassed after the backup, and the survivor and the spare were lost. With `--accept-data-loss`, the stale
replica served.

## Cause

Only the backup's config could mark a segment as lost.

## Fix

A segment also needs `disk recover` if one server alone holds its newest version, and a write set of missing devices is
possible: two servers are missing, or no other server is left to have held a spare.

A second attempt uses one more trace. A running server whose replica was bypassed has the later config in memory,
which shows a write set of missing devices. A lead that an empty spare confirms a replica that has missed every write
did not reproduce: the segment waited.

A [later fix](recovery-overlooks-only-server.md) extends the rule to one missing server, and describes what remains.

## Cost

A cluster of two servers that loses one together with its metadata needs `disk recover`, even if the other was current.

## Tests

In `RecoveryEvidenceTest`: `StateThatIsOlderThanABypassProvesNothing` and `ReplicaWhoseViewShowsALostWriteSetServesNoOldData`.
