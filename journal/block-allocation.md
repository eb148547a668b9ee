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
per byte written, helps the second scan only, and is not built.
