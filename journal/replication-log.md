# A segment is a log, not a set of versioned blocks

## Problem

The first design gave every write a version (generation, sequence) and had a replica keep the higher
version per (block, layer). Writes could then arrive in any order. Three of its known hazards follow
from that freedom: a replica cannot see that it has a hole, a watermark can hide one, and whether a
spare covers an absent replica has to be a flag that the leader keeps right through every change.
It also needs a version lookup on each write.

## Options

1. **Version per block**, as drafted. Not built. On paper it needs a hash table of recent versions in
   the write path, tombstones with versions, and a "covers" flag with its own invalidation rules.
2. **Compare checksums instead of keeping versions.** Rejected on paper. With 32-bit checksums, one
   changed block in 2^32 would be skipped, and at 240,000 writes a second that happens.
3. **Consecutive versions per segment.** A replica accepts only the next sequence. Chosen.

With option 3 a replica's state is a prefix of one history, so a single version describes it. A hole
is impossible. Rollback shows as "behind the watermark". Cover is the comparison
`absent.last >= spare.run_start`. The change log is an append-only queue. The cost is head-of-line
blocking within one segment, which TCP and the device's commit order impose anyway.

The same positions make the owner a usable witness: sealed, its watermark says exactly what was
acknowledged. That keeps a segment available when the survivor is lost before any write has
happened, also with only two servers. The first design had no such path.

## What went wrong

The first 600 simulator seeds found no wrong answer and four ways to get stuck:

| symptom | cause | fix |
|---|---|---|
| never healthy with two servers | an odd ring cannot alternate between two servers | slot counts must be even |
| a sync never finished | a batch restarted from its beginning whenever the block store was busy | resume within the batch |
| a sync never finished at 96% full | repair stopped at a fixed fill, even to apply a trim | stop only growth, and let redundancy use the reserve |
| a replaced device stayed unused at 93% | the planner never filled a device past 85% | a replacement takes over regardless |

Two of the next 1,500 seeds lost availability after the survivor was destroyed. The merge asked the
spare's change log which blocks to copy, and that log is bounded. A spare that started empty needs no
log: its records are the writes. The first attempt recognised "started empty" by a base version of
zero, and failed 19 of 1,001 seeds, because an empty replica of a never-written segment enters the
new generation first. It is now an explicit bit.

A review made while writing the Spin model found three safety bugs that 2,000 seeds had not:

- A sealed owner stopped writing but kept reading, under a lease from a replica that nobody sealed.
- An owner granted itself the lease of a new member, to spare reads a round trip. That is sound only
  if the member cannot already be a witness, which a member that kept its run can be.
- After an interrupted merge, a replica restarted its run below data that it had already copied.

All three need a partition or a crash inside a window of a few milliseconds during another fault.
Random fault injection is weak there; reading the code against a model is not.
