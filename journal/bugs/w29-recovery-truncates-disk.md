# W29: a recovery during an upgrade truncated a disk

Found by an independent test of metadata recovery.

## How it showed

An upgraded leader stored a disk's record on the devices. A leader of 0.3.0 then resized the disk. The recovery gave it
and its snapshot the earlier size.

## Cause

A leader of 0.3.0 sends no records, and the next upgraded leader sent only those that had changed since the server's
last update.

## Fix

Below feature level 1, every subscription sends all records. The inventory has the end of each replica's data, and the
recovery extends the disk to it and adds an event. The exact size is stored nowhere, so a range that was never written
can still be missing at the end until the disk is resized.

## Cost

Larger first updates at feature level 0.

## Tests

`test_disk_that_a_leader_of_0_3_0_resized_keeps_its_data` in `test_recovery_of_old_releases.py`. The reproduction script now
ends at the refusal of W14; the test passes `--device-count`.
