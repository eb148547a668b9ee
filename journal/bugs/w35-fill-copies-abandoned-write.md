# W35: a flatten during a merge changed a snapshot

Found by an independent tester (a model) of clones.

## How it showed

A merging replica held an abandoned write below a snapshot, and the clone had overwritten that block. After a flatten, the snapshot
showed the abandoned write, or zeros. All copies were equal, so the scrub saw nothing.

## Cause

A merging replica admitted a read if the request's layer saw no abandoned record. `kPrepareFill` names the top layer, but returns every
layer. A list of changes between two snapshots had the same mistake, for the older snapshot.

## Fix

Both requests wait while their blocks have an abandoned record in any layer.

That alone made a guest's requests for the stripe wait for the absent server too, because the fill held its range lock. So a fill that
every replica refuses to prepare is withdrawn after 0.5 s, and the flatten repeats it after 1 s. That covers a damaged block too.

A cancellation of the read was tried first. A detach does not abort a read that has one, so the withdrawal of refused reads is used.

## Cost

The flatten waits for the survivor, and then continues by itself.

## Test

`CloneRecordTest.FlattenWaitsForAnAbandonedWriteBelowASnapshot`.
