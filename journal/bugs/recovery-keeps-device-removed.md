# A recovery removed a device that had returned

Suspected in an independent test of the operator's commands, and reproduced in the simulator.

## How it showed

The state was from between a device's removal and its return. After the recovery the running device stayed expelled.

## Cause

Only the registration of a new boot clears `is_replaced`, and the recovery records the present boot itself.

## Fix

The recovery clears it too.

## Cost

None.

## Tests

`RecoveredStateOfTwoServersTest.DeviceThatReturnedAfterItsRemovalStaysInUse`.
