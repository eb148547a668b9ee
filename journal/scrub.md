# The scrub

## Problem

Checksums find damage to one copy. They cannot find two intact copies that differ, which a protocol
bug or a lost write would leave. Comparing the copies must not stop writes or move data.

## Comparison

| option | why not |
|---|---|
| Seal the segment, or compare only at equal positions | A seal stalls writes, and a busy segment's replicas are rarely at one position. |
| Exchange one hash per range | Replicas free hidden records and tombstones at different times, so equal content has different records. The blocks to leave out are known only once both positions are. |
| Exchange the records without data (chosen) | Four integers per block. |

Both replicas must be current, complete and in one generation. Each leaves out the blocks that it has
written after the other's position, and refuses if its change log does not reach back that far. For
the other blocks, each layer that is live on both sides must see the same checksum, or zeros.

Both sides compare. That doubles a small cost, and needs no rule about who is responsible.

A mismatch is reported and never repaired. Either copy may be the right one, and a read may already
have returned either.

## Pacing

Sleeping after each step in proportion to its share of the data fails on a new device: one block is
all of the data, and the scrub would sleep for a week while the device fills. Instead credit accrues
each second at the present amount of data divided by the period.

`disk scrub` keeps its cursors in the command, and the leader only passes them on. So it survives a
leader change, shows exact counts, and stops when the command does. It verified 1.2 GiB on six
servers in 0.85 s (sparse files, no client load).

## Evidence

Two thirds of the simulator's seeds scrub with a period of 1 s or 10 s, and any mismatch fails the
seed. Seeds 1 to 1,500 made 465,889 comparisons and found damaged records 4,874 times, with no
mismatch. A scenario that overwrites one copy behind the protocol shows that the check can fail.
