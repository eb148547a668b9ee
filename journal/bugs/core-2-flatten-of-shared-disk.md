# core-2: the flatten of a busy `--shared` clone made no progress

Found by an independent tester (a model) of the core.

## How it showed

With one read every 50 ms on each of two gateways, `disk flatten` stayed at 0 bytes.

An independent tester (a model) of the first fix found the same if both gateways read without a pause (clones-3).

## Cause

Each owner starts at the committed position, and reported its own only after 250 ms. Under constant reads, it released the disk before its first stripe had ended.

## Fix

An owner reports its position when it releases the disk. It releases a shared disk only once its flatten has advanced, or has run for 500 ms.

Keeping the position in the gateway was rejected: a gateway can miss the recovery that resets it (W52).

## Cost

During a flatten, each change of owner takes one more command, and the time of one stripe. While the flatten waits for a server, it takes up to 500 ms.

## Tests

`FlattenTest.SharedDiskKeepsThePositionOfEachOwner` and `SharedDiskAdvancesWhileBothGatewaysReadWithoutAPause`.

## Snapshots

Under the same load, `snapshot create` took up to 5.7 s or timed out, also for a disk that is no clone. A snapshot needs an owner that has all segments and has not begun its release, and each owner was in that state only for its first read.

While a snapshot command repeats its attempts, the leader now refuses requests to acquire the disk from its next owner, for up to 1 s in each generation (`AcquisitionDelays`). The gateway repeats them, so this only
delays a change of owner. That time counts toward the silence after which an owner loses the disk, so the bound of 5 s holds. The snapshots then took at most 0.12 s, on a less loaded machine. The test is `BusySharedDiskTest`.
