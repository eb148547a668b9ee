# Block store: a dense log with checkpoints inside it

## Problem

A lone durable 4 KiB write may cost one round of writes, one flush and 2.2 device bytes per byte.
The index may take 2.5 GiB per TiB, restart 5 s per TiB, and a checkpoint must neither pause I/O nor
need free space on a full device.

## Options

Only the chosen design was built. The others were rejected on paper, so their numbers are arithmetic.

| option | why not |
|---|---|
| One padded log block per batch | The data and that block already cost 2.0. To keep a 2 GiB/TiB checkpoint under the remaining 0.2, the log between checkpoints must be 10 GiB/TiB, and restart reads it. |
| Log and checkpoints in blocks from the data allocator | On a fragmented device, recovery follows pointers one block at a time, and a full device needs a reserve anyway. |
| A separate checkpoint area, written in the background | Needs copy-on-write of the index or a second format, and a rule for when the log fills first. |
| **Chosen:** a dense log whose partial last block travels in a rotating commit block, with checkpoint images as log records that mutations pay for | One format and one parser; a write takes 68 log bytes. Costs a fixed 1.8% of a 1 TiB device and 6% of a small one, and metadata has its own limit. |

The index is a B-tree of 512-block pages. Each layer of a page has a bitmap and a packed array of
8-byte entries. Tombstones are bits, and identical pages of them are one node.

## Traps

- Recovery verifies the last batch's data, including blocks that the same batch replaced. If those
  were reusable once the batch is durable, a torn next batch would make an acknowledged one look
  torn. Frees therefore wait one more batch.
- A checkpoint that restarted after each crash would fill the log with abandoned images. Its cursor
  is in the commit block.
- Found by the seeded test, about once in 350 seeds: `Install` assumed that it frees all blocks in
  its range, but a damaged record can keep one, so usage exceeded the capacity.

## Review

A second reading of `b5870b9`, independent of its writing, looked first for ways to lose data.

| finding | action |
|---|---|
| **Bug.** Recovery verifies the last batch from its beginning, but the overflow check protected the log only from the replay start, which can lie inside that batch. With metadata near 0.4 of the log, a torn batch overwrote the difference, and `Open` failed with `DataLoss`. | Reproduced by `TornBatchNeverOverwritesTheLogOfTheBatchBefore`, and fixed. The limit is now 0.38. |
| The reuse of freed blocks, the rotation of commit blocks, the fallback from a torn batch and an interrupted format | No fault found. |
| Damage to the last batch drops it, however long the device has been idle since. | Kept: it is a documented limit, and the peer has the batch. |
| `block_store.cc` also validated arguments and ran the collection of hidden records. Index code included the whole store interface, and the space manager included recovery. | `argument_checks`, `hidden_record_collector` and `store_types.h` |
| Two copies of the lookup of an exact record | `FindRecord` |
| The allocator was unusable until `FinishReserving`, and held both the bitmap and the policy. | `FreeSpaceBuilder`, `FreeSpaceMap` and [`BlockAllocator`](block-allocation.md) |
| The benchmarks were disabled unit tests. The restart figure came from a sequentially written store, which hid the cache misses of an aged one. | `bench/block_store` |

## Restart

A store of 1 TiB, written in scattered order, at 96% of the checkpoint cycle, where replay is
longest: two checkpoints and 8 million writes. The log is a real file. Each run is a new process on a
4-CPU virtual machine whose host was busy, so only figures in one row compare; they alternated.

| change | before (s) | after (s) |
|---|---|---|
| Replay by page, with a radix sort and `popcnt` | 31.2, 18.5 | 17.9, 19.6: within the noise |
| Rebuild the free space by region; each entry had missed the cache | 17.9, 19.6 | 14.1, 13.8 |
| Prefetch entries and queues, and compute totals once | 14.4, 13.7, 10.8 | 11.3, 11.2, 9.6 |
| Update indexes and free space on 4 threads | 11.3, 11.2, 9.6 | 10.4, 9.5, 7.5 |
| Take the heap's page faults on 4 threads | 7.0, 6.4, 5.7 | 5.3, 5.2, 4.5 |
| **all of them** | 15.0, 17.1, 13.1 | **5.3, 5.2, 4.5**; later 7.6, 6.9, 6.7, 5.6 |
| Rejected: parse the log by block, to stay in the cache | 7.6, 6.9, 6.7, 5.6 | 9.2, 8.7, 7.8, 6.3 |
| Rejected: `-O3`, user time | 6.2, 6.3, 5.4 | 6.4, 6.1, 5.1 |
| Rejected: huge pages for the heap (256 GiB in memory, per TiB) | 8.7, 9.8, 8.7 | 15.9, 14.7, 18.9 |

Huge pages were the wrong guess: system time tripled, probably because the host must back each one
anew. The target of 5 s was still missed late in the cycle, and the remaining profile was flat.

An earlier step sorted replayed writes by block (12 to 32 s per TiB became 4.9 to 19, on a loaded
machine). The first guess of 150 ns per replayed write had been wrong by ten times, because of cache
misses in the B-tree.

## Restart with one image per replica

Late in a checkpoint the log holds two images of most replicas, and replay read both. Skipping the older
ones seemed to need a new format, because moving the replay start would make 0.2.0 lose data. But a log
block's header had 120 bytes of zeros under its checksum. They now name the last replica image, and
recovery finds its start by a binary search. The commit block is unchanged, so both versions open each
other's devices; they built states of the same size from a 256 GiB store. Four planted bugs in the choice
of the start and of the records each failed the first seed of the crash test.

`block_store_bench restart --index-gib 64`, a real file on an idle 32-CPU machine, three runs, s per TiB.
The first two rows alternated, and the last ran later on another such machine:

| point of the cycle | 0% | 48% | 84% | 96% | all 27 opens |
|---|---|---|---|---|---|
| 0.2.0 | 3.1, 3.9, 3.0 | 3.7, 4.3, 3.9 | 4.8, 6.4, 5.0 | 4.9, 5.7, 5.2 | 3.0 to 6.4 |
| `051998f` | 2.7, 3.1, 3.1 | 3.1, 3.9, 3.7 | 3.3, 4.5, 3.8 | 3.2, 3.7, 3.6 | 2.7 to 4.6 |
| `536a98d` | 3.2, 3.9, 4.0 | 3.8, 3.8, 3.2 | 3.1, 4.7, 3.3 | 3.0, 3.3, 2.8 | 2.7 to 4.7 |

Each change alone, on 256 GiB at 84% of the cycle. All CPUs were busy, so only figures in one row compare:

| change | before | after |
|---|---|---|
| Skip restated images (GiB read per TiB, 64 GiB at 96%) | 4.95 | 2.89 |
| Drop records that precede their replica's image, find replicas by hash, and use 8 threads | 6.0, 5.4, 4.1 | 4.3, 4.8, 3.4 |
| A cost: [index chunks](index-memory.md) | 3.8, 3.4, 3.4 | 4.5, 3.7, 3.7 |
| Populate the heap during the replay, not before it (median of five) | 4.2 | 4.0 |
| Prefetch the heap ahead of the decoded pages (the same) | 4.0 | 3.4 |
| Rejected: prefetch log blocks and parse 64 KiB at a time (the same) | 3.4 | 3.6 |
| **all of them** | 5.5, 7.4, 6.7 | **3.6, 4.1, 4.1**; above 6.6 in three other opens |

The idle machine does not confirm the gain of the two heap changes. About 60% of the remaining time is one
thread that verifies the log and copies it into the index, limited by cache misses. Decoding on several
threads was rejected on paper: glibc would put the index into their arenas, and the store's thread could not
reuse what a trim later frees there. A store of 1 TiB was not measured again.

Those figures are from glibc's allocator within one process. `petal` then moved to mimalloc, which kept the old
index's pages, so the same benchmark showed 1.8 to 2.6 s per TiB. `mi_collect` did not release them all, and reserving
them gave erratic resident sizes. The benchmark now opens the store in a new process. At 64 GiB in memory, with both
variants running at once, that took 4.0 to 6.4 s per TiB with the heap populated by other threads, and 4.8 to 8.6
without, so that step stays.

## Checkpoints and latency

`block_store_bench checkpoints` shortens the interval until half of the writes share a batch with a
checkpoint, and compares the halves. A real file, three runs, in µs:

| depth | p50 during / between | p99.9 during / between |
|---|---|---|
| 1 | 145 / 144, 141 / 139, 131 / 130 | 451 / 457, 416 / 393, 362 / 352 |
| 32 | 288 / 273, 233 / 222, 237 / 226 | 699 / 646, 477 / 518, 495 / 484 |

A checkpoint adds 5% to the median of a batch, and nothing measurable to the tail. Its work for each
write does not depend on the size of the index, which was 0.5 MiB here.

## Memory and CPU

`block_store_bench cpu memory` before the index had [chunks](index-memory.md); data is discarded, so times
are CPU time alone.

| measure | result |
|---|---|
| heap per block, written densely | 8.8 bytes (2.2 GiB/TiB) |
| thin 200 GiB disk, 1% and 9% written | 75 and 15 bytes |
| 100 snapshots, each of 1% of the blocks | 28 bytes |
| CPU per read over 64 GiB | 1.4 to 2.5 µs |
| CPU per write at depth 1 and 32 | 5.5 to 8.3 and 1.7 to 3.4 µs |

In a `perf` profile of storage servers at 4 KiB, with devices in memory, no function of the store has
more than 1.4%, and the kernel has 56%. The changes above did not move these figures. Caching each
block's top layer took a read below 100 snapshots from 8.5 to 4.5 µs, on a loaded machine.

[The requests of a commit](block-store-commit.md) have their own page.

## Tests

`crash_test.cc` compares the store with a record-by-record model through kills, power losses,
crashes during recovery, full devices, lost and misdirected writes and bit flips. 20,000 seeds of
each of its two tests passed, a quarter of them on a drive with FUA, and so did 6,000 seeds of the
simulator. Each of ten planted bugs failed the committed tests; the seeds are those of that time:

| planted bug | first caught by |
|---|---|
| no flush | a scenario test |
| plain writes where a batch has no flush | seed 3 |
| frees reused one batch early | seed 109 |
| frees reused under a read | seed 2 |
| last batch's data not verified | seed 0 |
| no flush at the start of `Open` | seed 6 |
| no commit block at the end of `Open` | seed 43 |
| reads ignore pending data | seed 0 |
| checkpoint cursor ignores removed changes | seed 10 |
| replay applies an unfinished checkpoint's images | seed 0 |
