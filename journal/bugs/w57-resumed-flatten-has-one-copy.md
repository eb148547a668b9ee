# W57: a resumed flatten left one copy

Found by an independent tester (a model) of takeovers.

## How it showed

Fills reached one server. All processes were killed, and the other server stayed away. The resumed flatten succeeded, and the parent was
deleted. The loss of the first server then cost 1,023 of 1,024 blocks.

## Cause

The new owner adopted the survivor's unacknowledged fills. The flatten then skipped every block of which the survivor showed a record, so
the spare got nothing. Beside that, the spare counted as covering, which is W58.

## Fix

A flatten skips a block only while two replicas are current (`MaySkipFill`). Otherwise the server describes all blocks, and the gateway writes
them back, also if none needs the parent's data. A gateway that gets a shorter answer, as from a server of 0.6.0, waits and asks again.

## Cost

In a segment with one current replica, a flatten rewrites the clone's own blocks in the stripes in which the parent has data.

## Test

`CloneRecordTest.ResumedFlattenRepeatsTheFillsThatOnlyTheSurvivorHas` and `FillTest`.
