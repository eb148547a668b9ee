# Clones: whiteouts, and a flatten that rewrites every layer

## Problem

A VM's disk cost a full copy of its image. A clone must read its parent where it has no block of its own, so a read has to tell an
absent block from a trimmed one. The block store did not: a tombstone that hides no local data is dropped by `Zero`, by compaction and
by a full copy, is omitted from a sync, counts as no record in the scrub and in a salvage, and is not even sent for a hole. Each of
these would show the parent again. The word occurred in 31 source files, and several of the bugs in [bugs/](bugs/) concern it.

## How a trim hides the parent

Only the last option was built. The figures of the others are calculated.

| option | cost | why not |
|---|---|---|
| Keep all tombstones of a clone's replicas. | A flag in every replica, and a branch wherever a tombstone is dropped. | One forgotten branch, now or later, silently shows old data. A spare or a recovered store that lacks the flag does the same. |
| Start each block with an "inherited" record, so that absence means zeros. | 52 million records for 200 GB, or runs of them in the index and in repair. | A clone must be created without writing to a device. |
| A bitmap of trimmed blocks, stored as ordinary data. | 6 MiB for 200 GB. | Trims need space, and all trims in 128 MiB of a segment contend for one block. |
| Write zeros. | 4 KiB for each trimmed block of the parent. | `fstrim` would fill the cluster. |
| A whiteout: a record without data that counts as data. | 8 bytes of index for each trimmed block of the parent, and a query of the parent before a trim. | |

The code already distinguished `kind == kData`, which has 4 KiB, from `kind != kZero`, which must be kept, because of damaged records.
A fourth kind therefore needed no change in compaction, sync, merge, salvage or scrub. Only the tail replay assumed that a write has data.

A trim of a hole in the parent leaves no whiteout, or `mkfs` on 200 GB would take 400 MiB of memory for each copy. That is sound
because a snapshot never changes. `disk recover` of the parent is the exception: it can bring back data that the parent had trimmed, which the clone then shows too.

## Flattening

The link must end also for a clone with snapshots, or the parent can never be deleted.

| option | why not |
|---|---|
| Copy into the head layer. | The snapshots still need the parent. |
| Copy into a hidden disk, and link the clone to that. | It doubles the slots, and overwritten blocks are never freed. |
| Each replica copies for itself. | A replica that was offline returns with a delta sync, and lacks the copy. |
| Write the block into layer 0. | Repair assumes that a replica is up to date from a write's layer upwards. A merge from a spare would erase the higher layers. |
| Write layer 0 together with the block's records in all higher layers, as one versioned *fill*. | Chosen: that assumption stays true. A block that the clone has overwritten since its oldest snapshot is written twice. |

A block with 512 snapshots has 2 MiB of records, so the frame limit rose by 64 KiB.

The owner issues fills, because only it can order them among the guest's writes. For a detached disk, the command becomes the owner
without an attachment. An attachment would have blocked a VM's start and outlived a killed command, and an arbitrary gateway would have got a disk that nobody gave it.

After the unlink, trims leave no whiteouts. A metadata recovery that restored the link would then show the parent. So the owner first commits that the
copy is complete, the leader waits until a store has that record, and a recovery takes such a record for unlinked.

## What failed

- A request that waited for the parent counted as stalled, so a read overtook a partial write of the same block. 3 of the first 150 seeds found it. Only reads count now.
- The detach of a snapshot aborted the reads that its clones had sent to it. A scenario found it.
- The black-box checker created a clone with two copies while it destroyed two servers. That was an error of the test.

## Skipping holes in a flatten

A flatten listed the parent's extents in steps of 64 MiB for each segment, which took a second for each TiB even without data. After an empty
step, it now asks every ancestor for the prefix that has no data in any layer, and continues at the shortest. The answer is only a lower
bound, so whiteouts need no merging. The query of `snapshot diff` did not fit, because it needs an older snapshot.
An empty clone of 256 TiB now takes 0.14 s; before, 40% of it took 27 s.
