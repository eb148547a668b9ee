# Resident memory of a growing index

## Problem

The index takes 8 bytes per block, or 2.0 GiB per TiB, and 2.2 with its pages. The target is 2.5. But when
random first writes filled a store, the process held 2.6 to 2.8. Each page of 512 blocks had one array that
grew by an eighth. All pages grow at once, so a freed array is too small for every later request, and its
neighbours in the heap are in use.

## Options

`block_store_bench first-writes --index-gib 32`, one run each; the figures do not depend on the machine's
load. Resident GiB per TiB written, including about 3 MiB of write buffers, which is 0.1 at the end:

| written share | 1/8 | 2/8 | 4/8 | 6/8 | 7/8 | 8/8 |
|---|---|---|---|---|---|---|
| one array that grows by 1/8 (0.2.0) | 4.48 | 3.52 | 3.08 | 2.82 | 2.83 | 2.80 |
| by 1/16 | 4.37 | 3.44 | 2.89 | 2.86 | 2.77 | 2.70 |
| by 1/32 | 4.25 | 3.34 | 2.75 | 2.70 | 2.76 | 2.77 |
| chunks of 128 entries, the last of which grows by 1/16 | 4.29 | 3.42 | 3.00 | 2.86 | 2.58 | 2.74 |
| chunks of 128, all but the first allocated whole | 4.47 | 4.48 | 3.28 | 2.86 | 2.75 | 2.41 |
| **chosen:** the same with chunks of 64 | 5.49 | 3.88 | 2.98 | 2.67 | 2.58 | **2.39** |

Two wrong guesses. The unused capacity of the arrays is not the loss: smaller steps leave as many gaps.
And small new chunks do not keep the gaps filled: the last generation of gaps lies between full chunks,
never coalesces, and costs nearly a chunk per page. Only one allocation size leaves none.

## Cost

The peak is what a server must hold, and it fell by 15%. A store that is filled at random to a quarter
or less takes 10 to 23% more than before. A densely written index went from 2.22 to 2.31 GiB per TiB,
for malloc's headers and the chunk pointers. A restart makes eight allocations per page, and took 3.7 to
4.5 s per TiB instead of 3.4 to 3.8 until it [prefetched the heap](block-store.md#restart-with-one-image-per-replica).
On an idle machine, a write at depth 32 takes 1.30 to 1.40 µs of CPU, against 1.22 to 1.37 in 0.2.0; that
includes the [write counters](block-allocation.md#grouping-by-write-frequency).

A sparsely written disk stays above the target with any of these, because each page costs about 300 bytes.
