# KM17: one damaged log block fails its device (partly open)

**Found by** an audit (by a model) of relaxed tests.

**Symptom.** `Open` fails with `DataLoss` after damage to one log block, in four cases. The device is then re-mirrored like a dead one.

| case | cause | fix |
|---|---|---|
| A power loss tears the parity of that group. | The parity of an unfinished group was overwritten in place. | Its updates alternate between the parity block and a spare one, which `Open` takes from the data area. See `ParityWriter`. |
| The parity block has been damaged for a long time. | The scrub read no parity. | It verifies the parity of the log that replay needs, and rewrites it. |
| A store of 0.4.0 or earlier is over 94% full. | Its parity table waited for a sixteenth of the device to be free. | The table may take all free space but half of the reserve for overwrites. |
| The log overflows its ring. | The parity blocks cover one ring's length, and not the links between overflow blocks. | Open. |

**What remains.** An overflowing log needs parity blocks in the data area, which the space accounting must reserve, and links that survive the loss of the last overflow block. That is not built.
Neither the commit block nor the header of an overflow block has a free field for their locations, so it needs a new layout of both. Mirroring each overflow block would double the reserved space, which a full store lacks.
A store that is full to its last block has no space for a table or for spare blocks. It gets them at its next start with space.

**Cost.** The capacity of a device falls by 1 to 16 blocks. One more block is written for every other finished group. Earlier releases ignore the spare blocks, so the format version stays.

**Tests.** `MetadataRepairTest.OpenReconstructsALogBlockBesideTornParity`, `MetadataRepairTest.ScrubRewritesDamagedParity`, `ParityTableTest.FullStoreGetsATableFromItsOverwriteReserve`, each of which fails without its fix, and the expected failure
`MetadataSpaceTest.KnownBugDamagedStartOfAnOverflowingLogFailsOpen`.
