# W14: a recovery overlooked devices of 0.3.0

Found by an independent test of the operator's commands.

## How it showed

Two servers started 5 s after `metadata recover`. It had already exited with 0, and their segments read as zeros.

## Cause

Devices of 0.3.0 do not record the number of devices, and no record was taken for no missing device. During an upgrade,
a leader of 0.3.0 also leaves that record outdated.

## Fix

Below feature level 1, the count is trusted only if the state is as new as every store, or a store recorded it in the
newest term. Otherwise the command needs `--device-count` or `--accept-data-loss`. A segment without any replica is
unavailable instead of zeroed, if its disk was ever attached.

## Cost

Such a recovery needs a new option. Waiting for the whole timeout instead would prove nothing about a server that is
off.

## Tests

`test_devices_of_0_3_0_need_their_count` in `test_recovery_of_old_releases.py`.
