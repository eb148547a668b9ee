# E15: a recovery during an upgrade reported present devices as missing

Found by an independent test of metadata recovery.

## How it showed

One device had recorded that the cluster has four. The command reported the other three as missing, although they
answered.

## Cause

Devices were counted by their recorded numbers, which those of 0.3.0 lack.

## Fix

Each device without a number counts as one.

## Cost

None.

## Tests

`test_devices_that_were_upgraded_after_the_loss_are_not_missing` in `test_recovery_of_old_releases.py`.

The control of the reproduction script upgrades no device before the loss. That is the case of W14, so it is now refused without
`--device-count`; `test_devices_of_0_3_0_need_their_count` shows that it succeeds with the option.
