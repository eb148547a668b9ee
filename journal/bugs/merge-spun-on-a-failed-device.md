# A failed device write during a merge hung the storage thread

Found by an independent test of the core.

## How it showed

A guest read makes a merging replica fetch its last missing blocks, and their commit fails. The server then uses a whole CPU, serves
none of its devices, and ignores SIGTERM.

## Cause

A failed store ignores `SetProgress`. `DeferredMerge::MergeNextBatch` returned OK without suspending, the gap stayed, and
`Replica::RunMerge` called it again at once.

## Fix

It returns the health of the store, so the loop waits as after any other error. `RunSync` ends after one success, and the other
repair loops advance on their own ranges, not on the stored progress.

## Cost

None.

## Test

`RepairFaultTest.ServerKeepsRunningIfItsDeviceFailsDuringAMerge`, which never ends without the fix.
