# E28: trimmed clones multiplied the scrub period

Found by an independent tester (a model) of the block store.

## How it showed

With twelve trimmed clones of one image, a pass took 13 times `scrub_period`.

## Cause

The scrub earns credit by the device's data and replicas. It paid for each whiteout as for a data block, and one unit for each step without data.

## Fix

It pays only for what earns credit: data, and the first step of each replica. Whiteouts no longer count as verified bytes either.

## Cost

Only the repair budget paces the comparison of records without data.

## Test

`WhiteoutScrubTest.PassTakesOnePeriod`.
