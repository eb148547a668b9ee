# data-2: after the fix of W33, a snapshot waited for needless whiteouts

Found by an independent tester (a model) of that fix.

## How it showed

Six connections zeroed a clone of an empty 200 GiB parent with `NO_HOLE`, 2 GiB a request. `snapshot create` took 8 s instead of 1 s, and held the clone's
writes as long. With ten, it once exceeded its timeout.

## Cause

The cut stored a whiteout for each remaining block within the parent's size.

## Fix

The request asks for the parent's extents in the background (`ParentHoles`). The cut omits the whiteouts in those holes of a stripe or more that are
known by then. Without an answer it hides everything, so nothing waits for the parent.

## Cost

One query of the parent for each 64 MiB of a segment. Over the parent's data, the cut still takes as long as a trim of the remainder.

## Test

`CloneRecordTest.SnapshotDuringAllocatedZeroingHasNoWhiteoutsInLongHoles`. The remaining wait is the expected failure `SlowCloneTest.KnownBugSnapshotWaitsForTheWhiteoutsOfAZeroing`.
Ending it needs a record that hides a range of the parent, which is a new device format.
