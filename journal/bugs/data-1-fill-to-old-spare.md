# data-1: a spare of 0.6.0 still lost trims, and the fix of W57 sent it more fills

Found by an independent tester (a model) of the fixes of W34 and W57.

## How it showed

During a rolling upgrade, only the spare's server ran 0.6.0. After a trim, a flatten and a merge, 62 of 62 zeroed blocks had their old data. That
also happened in stripes that needed no data of the parent, which 0.6.0 alone would have skipped.

## Cause

[W34](w34-fill-erases-trim.md) is fixed in the replica that receives a fill, and [W57](w57-resumed-flatten-has-one-copy.md) made a degraded segment's fills wider.

## Fix

Below feature level 4, a gateway sends a fill only while the write set has two or more replicas and all are current (`MaySendFill`), and a server does not widen it.
A fill that is in flight at a bypass is harmless: every earlier trim of its blocks has reached both homes.

Tombstones in the payload were rejected. Only the gateway knows which blocks need one, so it would have to rewrite the server's records.
A refusal by the server was rejected too. A gateway of 0.6.0 would hold its range locks, and stall the guest for the whole outage or move.

## Cost

During an upgrade, a flatten waits for each outage and move of its segments. A gateway and a spare that both run 0.6.0 still have W34.

## Test

`FlattenDuringUpgradeTest.SpareGetsNoFill`. Simulated servers have the new code at every level, so it checks the wait.
