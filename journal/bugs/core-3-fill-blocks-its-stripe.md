# core-3: a fill that waited for a damaged block stalled its stripe

Found by an independent tester (a model) of the core.

## How it showed

With one server down and one damaged block on the survivor, a flatten made reads of the stripe's intact blocks wait without a bound, also after `--cancel`.

## Cause

The fill held its range lock while its read waited for the absent replica. Only a client's refused read is overtaken.

## Fix

That of [W35](w35-fill-copies-abandoned-write.md): the fill is withdrawn after 0.5 s, and repeated after 1 s.

## Cost

Until the server returns or the flatten is cancelled, a request for that stripe can wait 0.5 s.

## Test

`FlattenTest.FillThatWaitsForADamagedBlockReleasesItsStripe`.
