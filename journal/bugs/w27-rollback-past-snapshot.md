# W27: a metadata rollback past a recent snapshot was undetected

Found by an independent test of metadata recovery.

## How it showed

All metadata servers were restored to just before a snapshot. Later writes went to the older layer, and the newer layer
hid them.

## Cause

A store saved the epoch of an update at once only if the update had one of its segments. Layers, deletions and views
that a gateway forwarded changed the device without it.

## Fix

Each of these saves the epoch in the same batch as the change.

## Cost

The store's properties are added to those batches.

## Tests

`MetadataForkTest.RollbackPastARecentSnapshotIsDetected`.
