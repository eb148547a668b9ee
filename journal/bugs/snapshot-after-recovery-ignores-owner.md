# A snapshot after a recovery did not wait for a silent owner

Suspected in an independent test of the operator's commands, and reproduced in the simulator.

## How it showed

A gateway was paused across a recovery, and a snapshot of its disk succeeded. The gateway may later finish a write of
which the snapshot has a part.

## Cause

The guard compares the gateway's instance with the disk's last owner, and the recovered state had no instance or an
earlier one.

## Fix

The recovery clears an outdated instance, and at feature level 2 the guard also waits for a gateway without one.

## Cost

Such a snapshot waits until the gateway registers or is detached.

## Tests

`RecoveredStateTest.SnapshotWaitsForAFormerOwnerThatMayHaveUnfinishedWrites`.
