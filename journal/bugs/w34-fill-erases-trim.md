# W34: a flatten during an outage undid a trim

Found by independent testers (models) of clones and of recorded histories.

## How it showed

With one server down, a clone trimmed its own blocks over holes of the parent, and was flattened. The survivor failed, and the first
server merged the spare. The trimmed data was back, and the copies differed for good.

## Cause

A merge relies on one rule: each write to a replica with a gap leaves a record for each of its blocks. A fill replaces all layers by
the survivor's records, and a complete replica has none for a trimmed block. So the fill erased the spare's tombstone, and left nothing.

## Fix

`StoreFill` follows the rule: with a gap, each block without a record in layer 0 gets a tombstone there. The owner's fill and the replay
of a tail both use it. The log format is unchanged.

Letting the flatten wait while a segment is degraded was rejected. A fill in flight still reaches a new spare, as does one from an
older gateway, and a maintenance would stop every flatten for up to a week.

## Cost

One bit of a page's mask for each such block, until the replica is complete.

## Tests

`CloneRecordTest.FillKeepsTheTrimsOfASpare`, `FillKeepsTheTrimsOfASpareBelowASnapshot` and `ReplayedFillKeepsTheTrimsOfASpare`.
