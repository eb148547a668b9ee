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

## Syncs spread the loss

At first, a sync copied every lost record that it could not resolve, over whatever its target held. That lost blocks in two ways:

- A spare held their only copy and left. The returning peer copied the lost records, and the spare then synced from that peer (2 of 1,435 random schedules).
- The survivor's change log overflowed during the peer's absence, so nothing proved the peer's blocks current. At `4e21675e`, seeds 504776, 509006 and 511646 all
  had this cause: the survivor's horizon was above the peer's last version.

| option | verdict |
|---|---|
| Accept a spare's writes of earlier runs as proof. | Tried alone, and did not suffice. A copy of a lost record was logged as a repair at the present version, which hid when the block had last changed. |
| The replica stops counting as complete. | Its whole segment would wait for 2 MiB, and its other blocks can be the only ones. |
| A digest of each leaf in the directory. | One missed write would fail the proof for the whole leaf. |
| Never copy a lost record. | Re-mirroring finds most lost leaves, and would stop until `disk recover`. |
| Copy it once every replica has answered. | Each gap in the proofs would remain a loss. |
| **Copy it only over a block that provably is not its content. Otherwise wait.** | Chosen. A gap in the proofs is now a wait. |

To make the wait rare, a lost record carries a bound of its last change in its unused checksum. The bound starts as the replica's version when the leaf was stored, since later
changes are in the delta. It travels with each copy, and needs no change log. It has 32 bits and is rounded up: by at most 1 in 32,768 of the sequence, and to within 2,048 generations of the present.
The directory did not grow, because two other fields shrank to 16 bits. A full copy forgot the target's old version, so a replica with older data now copies everything as a delta.

With the fix applied to `4e21675e`, 504776 and 509006 pass on the same schedule up to the peer's return. Seed 511646 passes too, but its schedule changes before the leaf in question is lost.

Three more defects came from that work:

| defect | found by | fix |
|---|---|---|
| A peer's hole at the start of a generation was taken for that of a new replica, and replaced. | an independent test, in 1 of 760 schedules | Only a replica that started empty has no content. |
| A sealed merge counted a spare's lost record as reverting an abandoned write. The copy then omitted it, because the spare had never had the block, and the write took effect. | reading | Fetches of the index resolve lost records like fetches of data. |
| For the same reason, a salvage replaced blocks by zeros. | reading | Its plan omits those records. |

**What still waits** for an overwrite or `disk recover`: a leaf that was rewritten during an absence with an overflow, unless a spare with an unbroken run covers it; and a block of which the
peer has an abandoned write. The peer keeps the older data, but can find it only by its checksum. Random schedules that destroy up to all leaves of one server end in
a wait in 4 of 3,600 runs with change logs of 4 to 200 entries, in none of 2,700 with the default, and in 13 of 600 with abandoned writes.
In 2 of 17 waits of the second kind, `disk recover` at first left the blocks unreadable: it salvaged only beside a `syncing` replica, and dropped an expelled one that had returned.

A variant of the simulator destroyed half of one server's leaves beside an absence in every seed. Its 300 seeds lost 3,099 leaves, and no block.
