# W33: a snapshot during a `NO_HOLE` zeroing showed the clone's parent

Found by an independent tester (a model) of clones.

## How it showed

A snapshot or export of a clone during `qemu-io -c "write -z"` of over 4 MiB held the parent's data in place of the clone's
writes. After a gateway crash the live disk did too.

## Cause

Such a request writes zeros 4 MiB at a time. A cut must not wait for all of it, so the remainder is trimmed below the cut. That
trim took its whiteouts from `Request::whiteouts`, which only the trim stage fills. It therefore stored tombstones, which show the parent.

## Fix

`ForEachZeroOperation`, through which every trim passes, stores whiteouts within the parent's size unless the request has asked
where the parent has holes.

Waiting for the parent was rejected. Before the request, it would make a write of whole blocks wait for an unavailable parent. At the
cut, it would make the snapshot wait.

## Cost

The cut waits for the whiteouts, about 1 s for each GiB of the remainder on devices of 100 MiB/s. They take about 1% of it, in that snapshot only.
[data-2](data-2-cut-waits-for-whiteouts.md) omits them in the parent's holes.

## Test

`CloneRecordTest.SnapshotDuringAllocatedZeroingHidesTheParent`.
