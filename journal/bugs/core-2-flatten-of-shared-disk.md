# core-2: the flatten of a busy `--shared` clone made no progress

Found by an independent tester (a model) of the core.

## How it showed

With one read every 50 ms on each of two gateways, `disk flatten` stayed at 0 bytes.

## Cause

Each owner starts at the committed position, and reported its own only after 250 ms.

## Fix

An owner reports its position when it is asked to release the disk.

Keeping the position in the gateway was rejected: a gateway can miss the recovery that resets it (W52).

## Cost

One more command for each change of owner during a flatten.

## Still open

An independent tester (a model) of this fix found that the flatten makes no progress if both gateways read without a pause (clones-3): each owner releases the disk before its first stripe ends.

## Test

`FlattenTest.SharedDiskKeepsThePositionOfEachOwner`.
