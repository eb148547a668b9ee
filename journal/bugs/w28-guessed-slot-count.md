# W28: a recovery guessed the slot count

Found by an independent test of metadata recovery.

## How it showed

The servers of a 0.3.0 disk's last two segments were lost. The disk got 30 of its 32 slots, and intact blocks appeared
at other offsets.

## Cause

`MakeUnknownRecord` used the highest surviving segment.

## Fix

The count is derived only if every device answers and no segment is absent. Otherwise the command refuses before the
fence, and asks for `--slots DISK_ID COUNT`.

## Cost

The operator must know the count in that case.

## Tests

`test_slot_count_of_0_3_0_is_not_guessed_while_a_device_is_missing` in `test_recovery_of_old_releases.py`.
