# H49: a clone's trims did not free space for its repair

Found by an independent tester (a model) of layers and indexes.

## How it showed

During an outage, a clone trimmed its data and wrote as much at lower offsets. The returned device filled, and its sync or merge never ended.

## Cause

On a device that is over half full, a repair first applies its source's trims. That step knew only tombstones. The salvage of `disk recover` has
its own such step, with the same mistake.

## Fix

Both steps treat a whiteout as a trim. A sync or merge installs it, with adjacent blocks in one mutation. A salvage zeroes the blocks, and stores the whiteouts with its other records.

The salvage also took a whiteout and a lost record for the same content, because both have the checksum 0. Each now has its own identity.

## Cost

On such a device, the whiteouts are installed twice.

## Tests

`WhiteoutsFirstTest` for the three repairs, and `SalvagePlanTest.LostRecordAndWhiteoutAreDifferentContents`.
