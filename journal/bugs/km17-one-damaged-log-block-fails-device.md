# KM17: one damaged log block fails its device (partly open)

**Found by** an audit (by a model) of relaxed tests.

**Symptom.** `Open` fails with `DataLoss` after damage to one log block, in four cases. The device is then re-mirrored like a dead one.

| case | cause | fix |
|---|---|---|
| A power loss tears the parity of that group. | The parity of an unfinished group was overwritten in place. | Its updates alternate between the parity block and a spare one, which `Open` takes from the data area. See `ParityWriter`. |
| The parity block has been damaged for a long time. | The scrub read no parity. | It verifies the parity of the log that replay needs, and rewrites it. |
| A store of 0.4.0 or earlier is over 94% full. | Its parity table waited for a sixteenth of the device to be free. | The table may take all free space but half of the reserve for overwrites. |
| The log overflows its ring. | The parity blocks cover one ring's length, and not the links between overflow blocks. | Parity records, and links in the commit block. See below. |

**A log that overflows** lost its protection in three ways.

| cause | fix |
|---|---|
| A later group reuses the parity block. | The parity of each finished stripe is also appended to the log, in the batch that finishes it (`ParityRecordWriter`). |
| The parity of the first stripe covers blocks before the replay's start, which are overwritten. | The start of a checkpoint appends the parity of those blocks. It does so twice, because a copy can lie in the block that needs it. |
| Only the last overflow block links to the others, and no link was verified. | The commit block repeats those links after the log's tail. `LogLayout::Load` verifies each header that it follows, and otherwise takes a later one. |

`LogBlockRepairer` finds the records by searching the following blocks for their header, and first reconstructs those blocks if they are damaged too.

At first only a store whose index exceeded 1/8 of its ring wrote the records. An independent tester (a model) of the fix made the index outgrow the ring within one cycle, by writes that split
tombstones below 400 snapshots, and the start of that log had none. Every store of version 4 now writes them.

**Why it is safe.** The records are ordinary log bytes, so nothing is written to a new kind of location, and no location has a new lifetime. They count as mutations for the pace of a checkpoint,
so the bound of the log's length holds with a constant added. A reconstructed block is used only if its chained checksum matches, and if it names the location from which it was read. Before, a damaged link could direct a repair to a wrong location.
Parity blocks in the data area were rejected for that reason: their delayed writes could reach a block that has been freed.

**What remains.**

- A header links to 11 earlier blocks, and the verification of a header reads the block before it. So 10 to 12 consecutive damaged overflow blocks can break the chain, although a ring of 20 MiB or more has a parity group for each.
  The header has no space for more links.
- In any log, a batch that finishes a group in the spare block leaves the parity of the next group to the next commit. If a power loss tears that commit's batch, and a block of the new group, written a moment earlier,
  is damaged too, `Open` fails. One of 5,000 runs of the damage workload met this. Writing that parity earlier would only move the gap to the next batch; closing it takes a second spare block for each group, which is not built.
- The records need format version 4, because 0.6.0 rejects an unknown record. A log that overflows is protected once a checkpoint that began at that version has ended.
  The tester of the fix found that a quiet device never got there, so the upgrade now starts it in the background. A restart before its end leaves the rest to mutations.
- A store that is full to its last block has no space for a table or for spare blocks. It gets them at its next start with space.

**Cost.** The capacity of a device falls by 1 to 16 blocks. One more block is written for every other finished group. Earlier releases ignore the spare blocks and the links in a commit block.
At format version 4, a store writes 1.6% more log, and 12 to 133 KiB for each checkpoint. One that overflows reserves 15 to 340 more blocks, and reads two headers instead of one for 11 overflow blocks.

**Tests.** `MetadataRepairTest.OpenReconstructsALogBlockBesideTornParity`, `MetadataRepairTest.ScrubRewritesDamagedParity`, `ParityTableTest.FullStoreGetsATableFromItsOverwriteReserve`,
`DamagedOverflowTest`, `LogOverflowTest` and `CrashTest.DamageToAnyLogBlockLosesNothing`, each of which fails without its fix, and the expected failures
`DamagedOverflowTest.KnownBugDamagedStartOfAnOverflowingLogFailsOpen`, `LogOverflowTest.KnownBugTwelveAdjacentOverflowBlocksFailOpen` and `MetadataRepairTest.KnownBugFirstBlockOfAGroupHasNoParityBeforeATornBatch`.
