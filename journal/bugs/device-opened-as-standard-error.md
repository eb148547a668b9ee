# A device was opened as standard error

Found by an independent test of the operator's commands.

## How it showed

A storage server that was started with closed standard streams appended its log to a device file on tmpfs.

## Cause

`open` returns the lowest free descriptor.

## Fix

`main` fills closed standard descriptors with `/dev/null`, opened so that reads and writes still fail.

## Cost

None.

## Tests

`test_closed_descriptors.py`.
