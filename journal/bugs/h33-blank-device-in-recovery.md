# H33: a blank device in a recovery locked its server out

Found by an independent test of metadata recovery.

## How it showed

A server had a new blank device during `metadata recover`, and never registered afterwards.

## Cause

The fence gave the device an epoch, so it looked registered, but the recovered state omitted it.

## Fix

Only members are fenced. A device that 0.4.0 fenced in this way must be formatted, but no longer affects its server's
other devices.

## Cost

None.

## Tests

`InstallationTest.BlankDeviceThatIsPresentDuringARecoveryJoinsAfterIt`.
