# An upgrade with the metadata servers last stored no disk records

Found by an independent test of the operator's commands.

## How it showed

After such an upgrade from 0.3.0, a recovery without a backup lost a disk's name, size and attachment.

## Cause

The first upgraded leader sent only incremental updates, as in W29.

## Fix

That of W29: below feature level 1, every subscription sends all records.

## Cost

As for W29.

## Tests

`test_upgrade_with_the_metadata_servers_last_stores_the_disk_records`.
