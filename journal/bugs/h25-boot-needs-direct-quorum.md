# H25: a restarted Paxos member needed a direct quorum

Found by an independent test of recorded histories.

## How it showed

Three of five members ran, the link between two was cut, and one of those restarted. No leader was elected.

## Cause

A member votes only after a majority has recorded its boot, and it asked each peer directly.

## Fix

After three ticks of silence, it also sends the probe through each peer that answers. The rule is unchanged, because the
transport may already delay and duplicate messages.

## Cost

A new Paxos message, which earlier releases drop.

## Tests

`BootRelayTest`.
