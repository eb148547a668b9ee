# H1: a catch-up or merge filled its device and never ended

Found by an independent test of deployment.

## How it showed

At 70% of the usable capacity, the guest trims its data and writes as much at lower offsets while a server is away. That server
fills its device at its return. Its sync never ends, or, without the survivor, the disk waits for a merge that never ends.

## Cause

Repair copies in ascending order, so it needed the space for the new data before it reached the trims.

## Fix

Once its device is over half full, a sync or merge first makes one pass over its remaining ranges without data. That pass erases
whatever lies above the source's highest data record of each block. Those installs are logged like others, and move no cursor.

Starting the pass only when the device is full would refuse the guest's writes until then. Running it always would delay every repair,
and again after each interruption.

An independent test of this fix found the same mistake in the new salvage of `disk recover`. It now zeroes its trimmed blocks first too.

## Cost

On such a device, one more round trip for each 1,024 records or ranges. A source of an earlier release sends its data twice.

## Tests

`tests/simulation/scenarios/trims_first_test.cc`: a delta sync, a full copy, both kinds of merge and a salvage.
