# A gateway served a disk with the slot count of a discarded one

Found by an independent test of the fix for W26.

## How it showed

Two histories each created a disk with one identifier, and the operator gave one up. A gateway that had served that one
kept running, and returned half of the other's blocks wrongly.

## Cause

A gateway keeps a disk's session and geometry for the life of its process.

## Fix

It does not export a disk whose slot count differs from its session's, and logs that it must be restarted.

## Cost

That restart.

## Tests

`MetadataForkTest.GatewayDoesNotServeADiskWithTheSlotCountOfADiscardedOne`. The reproduction script no longer applies,
because its attach command fails.
