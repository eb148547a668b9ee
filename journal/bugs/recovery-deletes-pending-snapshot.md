# A recovery deleted a finished snapshot

Suspected in an independent test of metadata recovery, and reproduced in the simulator.

## How it showed

The newest surviving record showed a snapshot as pending, although its command had succeeded. The recovery deleted it.

## Cause

The change of owner aborts a pending snapshot.

## Fix

It is kept as `recovered-LAYER`, with an event that says that it may be unfinished.

## Cost

The operator deletes it if its command had not succeeded.

## Tests

`RecoveryEvidenceTest.SnapshotThatTheStoresSawAsUnfinishedIsKept`.
