# Paging the block index

## Problem

The resident index took 2.2 GiB for each TiB of dense data, and 28 GiB if disks are 1% full and have 7 snapshots. A restart read all of it.
A 40 TB server must work in 20 GiB and serve within 10 s. The design is in [docs/block-index.md](../docs/block-index.md).

All figures come from a 32-core machine that other work kept at a load average of 40 to 190. Memory and counts do not depend on that.
CPU times vary by a factor of two, and wall times are of little use.

## Options

`block_store_bench scale --index-gib 64 --index-memory-kib 25224 --requests 200000`, which is the default limit of a 40 TB server scaled down.
Data is discarded. Ranges of three alternating runs. *Sparse* adds `--stride 100 --snapshots 7`. With skew, a tenth of the data gets 72% of the requests.

| | resident | compact resident (9faef322) | **paged** |
|---|---|---|---|
| dense: memory, MiB | 140 | 165 | 30 |
| skewed read, write: CPU µs | 1.2-2.1, 2.2-3.8 | 3.6-4.3, 6.3-9.6 | 3.3-5.1, 5.1-7.2 |
| uniform read, write | 1.9-3.2, 2.4-4.2 | 3.8-6.8, 6.6-10.6 | 6.0-7.5, 8.7-12.0 |
| device reads per skewed, uniform read | 1, 1 | 1, 1 | 1.35, 1.92 |
| MiB read at a restart | 162 | 192-195 | 36-40 |
| sparse: memory, MiB | 1,791 | 280-284 | 38 |
| skewed read, write: CPU µs | 2.5-3.8, 3.5-5.4 | 59-103, 71-81 | 8.6-10.5, 12.8-13.4 |
| uniform read, write | 3.8-5.5, 5.0-6.7 | 94-114, 106-117 | 12.8-14.4, 12.8-17.3 |
| device reads per skewed, uniform read | 1, 1 | 1, 1 | 1.57, 2.00 |
| MiB read at a restart | 415 | 255-259 | 26-30 |

The compact index keeps the encoded leaves in memory. It shrinks sparse indexes 6 times and never reads, but 8 bytes a block are 73 GiB for 40 TB.
Its CPU times overstate its cost: it lacks the partial decoding below.

Rejected on paper:

- **Paging only the entries, with resident masks.** The masks of 1% full disks alone take a byte a block, 9 GiB, and every start would read them.
- **A blocking read on a miss.** No caller would change, but one slow device would stop its whole thread.
- **Writes that wait for their leaf.** A miss would delay every later write of the segment, and a trim can span thousands of leaves.
- **Writes that never read their leaf.** That saves the read, but used space would be too high until the sweep, and freed blocks would wait for it.

## Each change alone

Single runs at 8 to 64 GiB, CPU µs per read.

| change | before | after |
|---|---|---|
| decode only the needed records when the cache is full, and overwrite patches in place: uniform, dense | 17.5 | 8.1 |
| the same, sparse | 150 | 9.5 |
| admit at most 2 KiB of decoded leaves per miss: sparse, working set a few times the cache | 18.7 | 3.5 |

Not measured alone: applying only the needed patches; one bitmap instead of eight at `Open`; and four shorter steps (the allocation of the
write counters, the marking of empty groups, the search for damaged leaves, and eviction), which reading the code suggested.

## Goals that are not shown

**Within 5% where the working set fits.** A cached read costs what it did. A write to a cached leaf also logs a patch, and takes 2.7-4.1 µs
in the store instead of 1.2-2.0. Two clusters in memory that ran `bench/index-memory` at the same time, with `1G` and `7M` at b22ddc97, gave IOPS
ratios of 1.00, 0.93 and 0.82. An index that is small enough to stay unpaged takes the old path.

**No stall over 60 ms.** `bench/full-server` completed with every read verified, but the machine's load hid the stalls. At a load of 90, each phase had 80 to 104 ms,
and the scrub 956 ms. At 190, they had 213 to 1,130 ms, and the scrub 722.

On an idle machine, the scrub stalls 17 ms with devices in memory and 72 to 86 ms on files, so the long stalls came from the machine's load. Stack samples of
event-loop iterations showed work that grows with a thread's replicas, and none that grows with their data, on devices of 200 MiB: `LocalStore::Sweep` of all stores
at once (24 to 32 ms of CPU), `ScanReplicas` in heartbeats (the same), and a returning server's first map (120 ms). Four threads bring the return from 110 to 22 ms.

**A start within 10 s on one thread.** The replay of a 3.3 TB device takes 2.2 s of CPU on its event loop. A worker thread for `LogParser::VisitRecords` and
`FindFreeSpace` would let 12 devices overlap; that is not built. A higher default for `threads` would open further ports in an upgrade.

## Wrong guesses

- Replay skips the records of a replica that the checkpoint has not reached. The location set follows all replicas, so a replica that was created meanwhile
  had no image, and lost its records. The crash test found that at its first seed.
- The scrub read leaves that were still in an unwritten batch, and counted them as damaged. Only the simulator's coverage counts showed it.
- Under a limit of a few MiB, the change logs leave the cache its minimum. Exempting them broke the limit, so they count again.
