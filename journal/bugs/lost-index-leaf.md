# A lost index leaf failed its whole device

## Problem

With two servers and `index_memory = "256K"`, one server was erased, and both copies of one leaf on the other were zeroed. The device failed,
`status` advised `disk recover`, and that discarded nearly the whole disk, although 95 of 96 sampled blocks had still been readable.

## Why a damaged record did not suffice

A `kDamaged` record has a checksum, so any replica with that checksum can restore it, and an install over the same data keeps that data.
A lost leaf leaves neither checksums nor the knowledge of which blocks had records.

| option | verdict |
|---|---|
| Fail the replica instead of the device. | `disk recover` would still discard a whole segment. |
| Keep the masks of each leaf in the log. | 9 GiB for a sparse 40 TB server, and still no checksums. |
| A list of lost ranges beside the index. | Every query, mutation and transfer would have to consult it. |
| One lost record for all layers of a block. | Repair filters records by layer in three places, and each would have turned it into zeros. |
| **A lost record for each block and layer group.** | Writes, trims, compaction and repair need no new case. Runs of identical pages keep it at 4 KiB for each group. |

## Consequences

- Repair lists lost records one by one, and a sparse leaf could span 2^32 blocks. A stored leaf now spans at most 1 GiB.
- Equality with a peer follows from versions and change logs, as in a delta sync (`lost_records.cc`).
- A spare's lost records spread through a merge, and then through the delta sync of the returning survivor, which had the only intact copy.
  So the target of a repair applies the same rule to its own records first.
- A flatten skips the blocks that the clone has. A lost record may turn out to be no record, so the replica refuses that fill.
- The location set has no owner for each location. The orphans are found by mark and sweep. Their existence follows from the totals, so no flag is stored.
- A read alone does not make the loss durable, because eight failed reads can still be transient.

## What the crash test found

With mutations in any layer, 5 of 1,500 seeds showed wrong content. They vanished when the workload kept the order that replication keeps:
no write below an earlier record of its block, and no install that ends within a layer group. `RecordKind::kLost` states that rule.
A lost record at the top of its group would tolerate the first, but a read through a deleted layer below it would then see zeros.

About one seed in 2,000 failed `Open` with a damaged log. The test had damaged a leaf of the unconfirmed last batch, so recovery dropped that batch. It had ended a
checkpoint, and the next batch had already reused the older log. Recovery now keeps the last batch, with its damage, if the state before it cannot be replayed.
Freeing the log one batch later would also work, but changes the space accounting of full devices.

Seeds 1684 and 8863 differed from the model after installs that repair never makes: one began within a layer group, and one lay below a trim of a replica without a gap.
The workload now omits both, and seeds 0 to 11,999 pass.

## Found later

**Open:** random schedules lost blocks in 2 of 1,435 runs. A spare holds their only copy and leaves, the returning peer copies the lost records, and the
spare then syncs from that peer. Accepting the spare's writes of earlier runs did not suffice, probably because the peer's log has only a repair for those blocks,
stamped later than the writes. The spare would have to record where its earlier run ended.

**Open:** if the only peer is away until the change log overflows, nothing proves its blocks current, and its full copy replaces them (seed 504776 at `4e21675e`).
A digest of each leaf's content in the directory could prove that.
