# E11: a recovery brought deleted disks back

Found by an independent test of the operator's commands.

## How it showed

24 disks were deleted while a server was down, and the metadata was lost before the next backup. Eight returned.

## Cause

A store remembered 16 deletions.

## Fix

Earlier ones move to a table of up to 32,768, the maximum number of disks.

## Cost

Up to about 100 KB on each device, rewritten at a deletion.

## Tests

`CommandDurabilityTest.ManyDeletionsSurviveAlthoughOneServerMissedThem`.
