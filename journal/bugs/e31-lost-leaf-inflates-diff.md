# E31: a lost leaf on one replica inflated diffs and increments

Found by an independent tester (a model) of layers and indexes.

## How it showed

With one intact replica, `snapshot diff` listed ten times the changed blocks whenever the other one answered.

## Cause

The comparison of two layers took a lost record for a written block. On a former spare, a lost record of a lower layer could also hide a change (W66).

## Fix

A replica refuses the query if it meets a lost record, and starts the restoration. Another replica answers meanwhile. Only once no replica has the
records does it answer, with every block that may have changed.

Failing with `EIO` in that last case was rejected: one lost leaf of old data would end a disk's incremental backups.

## Cost

If the intact replica is absent, the diff waits for it, as reads of those blocks do.

## Test

`LostLeafTest.ChangesAreListedByTheIntactReplica`.
