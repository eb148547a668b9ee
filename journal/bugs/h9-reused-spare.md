# H9: a spare that missed its removal could not be merged

Found by an independent test of snapshots.

## How it showed

A spare has no path to the metadata servers while one outage ends and the next begins, so it never sees the config without it.
When the survivor then fails, the segment waits, although the returned server and the spare hold every write.

## Cause

`AddSpare` assumed that a store outside the config is empty. The store kept its old records, and so held more than its run.

## Fix

The config says that the spare comes from outside it (`is_new_spare`). A replica that sees this for a membership in which it has
taken no write deletes its data, as the missed view would have. A replica with a gap and no membership keeps its data: a reader of this
fix noticed that an interrupted salvage leaves a spare in that state.

Rejected: deleting the old records whenever a spare skips writes, or whenever `is_covered` is set. A former spare that stayed in the
config, or a covering one whose replay failed, holds the only second copy of writes that the absent replica lacks.

## Cost

One flag in views and in the snapshot of the global state, used from feature level 2. Below it the segment waits, as before.

## Tests

`MergeSourceTest.SpareThatMissedItsRemovalCoversAgain` and `SpareThatMissedItsRemovalPassesOnNoStaleLayer`.
