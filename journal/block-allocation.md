# Where new blocks go on a full device

## Problem

Devices at 86% after three random overwrites gave 76,000 IOPS against 119,000 fresh. The target is
within 15%, at no more than 1.3 device bytes per byte. The disk is limited by requests, not by bytes.
The allocator filled the emptiest 2 MiB region, block by block.

## The bound

In a steady state, allocation removes free runs as fast as overwrites create them, and each removed
run is a device write. A freed block creates one run, less one for each free neighbour. With a free
share f and uniform overwrites, a neighbour is free with a probability of at most f / (1 - f). So
**no allocator needs fewer than 1 - 2f / (1 - f) writes per block**: 0.65 at 85% full. The old one
needed 0.73. The first guess, that a better search would restore merging, was wrong.

## Options

A throwaway model of the allocator alone: 1 GiB, batches of 16, the fifth overwrite. It counts data
requests per write, and after the slash per read. Mixed sizes are 4, 16 and 64 KiB for 60%, 25% and
15% of the requests; each address has either a fixed size or any.

| policy | 4 KiB, 85% | 4 KiB, 60% | fixed sizes, 85% | any size, 85% | any size, 60% |
|---|---|---|---|---|---|
| emptiest 2 MiB region (`b5870b9`) | 0.73 | 0.37 | 2.09 / 2.52 | 2.14 / 2.96 | 0.80 / 2.28 |
| emptiest 256 KiB region | 0.74 | 0.37 | 2.03 / 2.46 | 2.07 / 2.93 | 0.74 / 2.27 |
| longest run | 0.66 | 0.25 | 1.72 / 2.23 | 1.39 / 2.58 | 0.37 / 2.08 |
| best fit | 1.00 | 1.00 | 1.00 / 1.00 | 1.26 / 2.07 | 0.99 / 1.92 |
| **chosen:** longest run, but best fit for lone writes and when long runs are scarce | 0.66 | 0.25 | 0.97 / 1.00 | 1.25 / 2.07 | 0.81 / 1.92 |

The larger loss was not the one in the benchmark: with mixed sizes, the old policy split each large
write, and so each later read. At 30% full, best fit cost merging (0.71 writes against 0.26), so
runs count as scarce only above 50%.

Compaction, in the same model at 85%: read the emptiest window, and write it whole with new data.

| window (blocks) | 4 | 8 | 16 | 64 | 512 |
|---|---|---|---|---|---|
| requests per written block | 0.99 | 0.64 | 0.37 | 0.10 | 0.01 |
| device bytes per byte | 1.98 | 2.56 | 2.97 | 3.36 | 3.50 |

It first beats the bound at twice the allowed bytes. Compaction in idle time writes the same bytes,
so it is not built. Best fit has its effect without them: lone writes fill the isolated holes, and
long runs form elsewhere.

## Result

`block_store_bench aging --device-mib 512`, device requests, commit and log blocks included:

| 85% full | before | after |
|---|---|---|
| 4 KiB, per write | 0.75 | 0.67 |
| the same after one more overwrite at depth 1 | 0.75 | 0.20 |
| mixed sizes, per write / per read | 1.99 / 2.31 | 1.04 / 1.00 |

`bench/workloads --suites aging --seconds 3` on an idle 32-CPU virtual machine, `0f02555` with the
old and the new `src/blockstore`, three alternating runs, IOPS at 60% reads:

| | before | after |
|---|---|---|
| 4 KiB, 21% full | 102,000, 115,000, 101,000 | 103,000, 108,000, 107,000 |
| 4 KiB, 86% full | 82,000, 86,000, 76,000 | 94,000, 84,000, 88,000 |
| any size, 21% full | 55,000, 55,000, 50,000 | 56,000, 45,000, 50,000 |
| any size, 86% full | 31,000, 27,000, 29,000 | 36,000, 32,000, 31,000 |

The loss at 4 KiB went from 24% (20 to 25) to 18% (9 to 22), which still misses 15%. On `b5870b9`
the same benchmark stalled for 2 s in every 4 KiB run at 86%, with either allocator. The stall is
absent from `0f02555`, which has `6bc1cdf`: change logs no longer fill a small device's metadata.

## Grouping by write frequency

The bound assumes uniform overwrites. Skewed traffic should do better, but did worse: 0.85 device writes per
write against 0.66. Cold blocks landed in the same runs as hot ones, and kept the free space in isolated
blocks. If cold writes fill those instead, the free space collects among the hot data.

A second throwaway model, 86% full, batches of 28, which also models reads across gaps. Device requests per
operation of a 60/40 load with two copies:

| policy | 4 KiB | 4 KiB, 80/20 | fixed sizes | fixed sizes, 80/20 | any size | any size, 80/20 |
|---|---|---|---|---|---|---|
| 21% full | 0.71 | 0.72 | 0.75 | 0.73 | 1.32 | 1.31 |
| 0.2.0 | 1.23 | 1.31 | 1.46 | 1.46 | 2.82 | 2.56 |
| several open runs per batch | 1.23 | 1.31 | 1.45 | 1.46 | 2.82 | 2.56 |
| that, and cold writes take the best fit (**built**, with one open run) | 1.23 | 1.03 | 1.41 | 1.40 | 2.82 | 2.55 |
| that, and hot writes always take the longest run | 1.23 | 1.03 | 1.35 | 1.69 | 2.97 | 2.51 |
| compaction of the best windows of up to 32 blocks, for 0.2 more bytes per byte | 1.16 | 1.18 | 1.41 | 1.41 | 2.51 | 2.39 |

Compaction within the allowed bytes saves 3 to 11% of the requests: a moved block joins at most two runs,
and reading it costs part of that again. It would also need a map from locations to blocks, which is half
the index's size. It is not built. **No policy here brings uniform traffic near the target on a device that
is limited by requests.** Switching to best fit later, at runs of 8 to 16 blocks, helped any-size traffic
at 60% full by up to 12%, and cost fixed sizes up to 25% at 86%.

`WriteFrequency` counts writes per 256 KiB in 16 MiB per TiB, on devices that are at least half full. A
write is cold below half of the median write's count, so uniform traffic has none. The first version
separated cold writes whenever no run had 32 blocks. That split the batches of a burst after a quiet
period, when there are many runs of middle length. `block_store_bench aging --device-mib 512`, device writes
per 4 KiB write, sustained / in a burst after one overwrite at depth 1:

| longest run below which cold writes are separated | uniform | 46% of the writes on a tenth | 72% on a tenth |
|---|---|---|---|
| never (0.2.0) | 0.66 / 0.20 | 0.78 / 0.25 | 0.85 / 0.32 |
| 4 | 0.65 / 0.20 | 0.66 / 0.21 | 0.64 / 0.25 |
| **6 (chosen)** | 0.66 / 0.20 | 0.67 / 0.27 | 0.58 / 0.30 |
| 8 | 0.66 / 0.20 | 0.67 / 0.36 | 0.57 / 0.31 |
| 32 | 0.66 / 0.20 | 0.66 / 0.43 | 0.56 / 0.50 |

Mixed sizes stay at 1.02 to 1.07, and the bytes per byte do not change. `bench/workloads --suites aging
--seconds 2` on an idle 32-CPU machine, `c24d14b` with the old and the new `src/blockstore`, three
alternating runs, thousands of IOPS:

| | 86% full, old | 86% full, new | 21% full, new |
|---|---|---|---|
| 4 KiB | 82, 87, 72 | 84, 78, 88 | 112, 116, 103 |
| 4 KiB, 80/20 | 77, 92, 68 | 93, 80, 99 | 118, 98, 121 |
| any size | 31, 38, 32 | 39, 32, 37 | 53, 48, 54 |

The skewed median rose by 20%, but the ranges overlap, and the any-size median, which this change does not
affect, rose by 17%. Relative to the uniform load of the same run, the skewed one went from 0.94, 1.05 and
0.94 to 1.10, 1.02 and 1.13. The request counts are the firmer evidence. All three still miss the target.

## Sequential reads after random writes

An overwritten block split its extent, and cost a later sequential read two more requests. One read
now spans gaps of up to 4 blocks, so it costs one. `block_store_bench sequential`, an 8-CPU virtual
machine, median and range of three alternating runs:

| random writes, as a share of the size | requests per 256 KiB | MiB/s before | MiB/s after |
|---|---|---|---|
| none | 1 | 3,822 (2,371-4,335) | 3,815 (3,718-4,517) |
| 3% | 4.7 to 2.9 | 2,846 (1,802-3,694) | 3,115 (2,613-3,329) |
| 10% | 12.5 to 7.1 | 2,091 (1,511-2,677) | 2,206 (1,630-2,514) |
| 30% | 29.4 to 17.6 | 1,199 (939-1,469) | 1,443 (1,261-1,618) |
| 200% | 62.9 to 59.7 | 627 (621-673) | 664 (537-738) |

The requests fall by 40%, but the gain in throughput is within the range. Data that is fully
scattered reads at the device's IOPS. Only rewriting it would help; that adds up to one device byte
per byte written, helps the second scan only, and was not built then. [Defragmentation](defragmentation.md)
came later.
