# Every kind of record against every path

## Problem

Whiteouts, fills and lost records were added to code that knew only data and tombstones. [The design of clones](clones.md) claimed that a whiteout
"needed no change in compaction, sync, merge, salvage or scrub". Independent testers (models) then found seven bugs of that kind. This is a check of
each combination, by reading. **Bold** cells were wrong, and name their file in [bugs/](bugs/). A test follows each cell that differs from data.

The check itself missed clones-1, which a tester found afterwards.

Repair rests on three rules. Each bug broke one of them.

1. A write to a replica with a gap leaves a record of each of its blocks, and the block is up to date from its lowest record up.
2. Layers only grow, so no replica lacks a record above its own newest one.
3. A block shows the parent unless its visible record is other than a tombstone.

## Records

| path | data | tombstone | whiteout | damaged | lost |
|---|---|---|---|---|---|
| read | is returned | zeros, or the parent | zeros | another replica | another replica; never the parent (`CloneShowsItsParentOnlyWhereItHadNoRecord`) |
| list of extents | allocated | hole | hole; listed for a clone | allocated | allocated, which only costs a read |
| list of changes | written | zeroed, if the base has a record; **clones-1:** also where it showed data of a recovered parent | zeroed | written | **E31:** counted as written, and could hide a change |
| snapshot usage | counted | no | no | counted | no |
| compaction | moves down in its group | dropped if it hides nothing, without a gap | as data (`TrimsStayAfterSnapshotDeletionAndCompaction`) | as data | as data |
| sync | copied | copied if it hides data | as data (`TrimOfEverythingTakesNoSpaceAndSurvivesFullCopies`) | the target keeps equal data | the source's: by versions. **W66:** the target's own hid higher layers |
| merge | overlays | all, as zero runs | as data (`TrimsAndFillsSurviveAMergeFromTheSpare`) | the same | **W66:** erased the target's higher layers |
| trims first | not applied | applied | **H49:** not applied | not applied | not applied |
| salvage | by checksum | zeroed first | **H49:** not zeroed first | by checksum | **H49:** equal to a whiteout |
| restoration | is the source | copied for a lost record | copied for a lost record | by checksum | **W66:** only its own layer group |
| scrub | verified and compared | compared if it hides data | compared; **E28:** charged as data | restored | restored |
| space | 4 KiB | log space | log space; 64 claim one block | one block | log space |
| preparation of a fill | written back | **W52:** it showed the parent, and then hid it | written back | fails; **core-3:** kept its lock | fails, so another replica answers |

## Mutations

| path | write or patch | trim | whiteout | zeroing with `NO_HOLE` | fill |
|---|---|---|---|---|---|
| issue | a clone sends no patches | skipped for a hole | where the parent has data | as writes, without the parent | **W57:** skipped for what one replica had |
| cut | keeps its layer | keeps its layer | keeps its layer | **W33:** the rest got tombstones | changes no content |
| replica with a gap | has records | keeps all tombstones | has records | as its parts | **W34, data-1:** left no record |
| merging replica | newer than the merge | the same | the same | the same | **W35:** read abandoned records |
| replay of a tail | the highest record | repeated | the highest record (`NewOwnerReplaysAWhiteoutAndAFill`) | as its parts | all layers; **W34** |
| check of a tail | read | no data | no data | as its parts | layer 0 only; see below |
| change log | its layer | its layer | as a write | as its parts | layer 0, so all layers are copied |
| change of owner | missing parts are sent | the same | the same | fails | is repeated; **core-2:** the position was lost |
| handover | saved | saved | saved | saved; whiteouts follow from the link | saved once issued; see below |
| no space | withdrawn | withdrawn | withdrawn | withdrawn | fails the flatten |
| `disk recover` of an ancestor | stays | may show new data of the parent | stays | stays | **W52:** the position stayed |

## Leads

| lead | result |
|---|---|
| A successor with a stale `flatten_block` fills after the unlink, and undoes a trim. | By reading, possible if the leader's reply overtakes its view, and a trim that the unlink interrupts precedes the fill. A fill now ends if the link is gone when it is prepared. `FlattenTest.FillBehindATrimIsDroppedAfterTheUnlink` forces that order. |
| An early stripe of a `NO_HOLE` request overlaps the cut's zeroing in flight. | It does. Both store zeros in one layer, so a replay of either order gives the same content, and a later request waits for both. |
| W66 on the target of a move, or in a merge from a spare that has begun to copy. | Reproduced for the merge. A move copies by the same code as the spare of W66. |
| W34 and W35 with lost leaves. | A lost record fails the preparation of a fill. A merge counts an unproven block as abandoned in all layers, so the fill waits for it. |
| The check of a tail reads only layer 0 of a fill. | The higher layers keep their checksums, so a peer or the replaced blocks restore them. Reading them was built and removed: it would only make the segment wait. |
| A salvage takes a lost record and a whiteout for equal. | True; fixed with H49. |
| `RestoreBatch` takes a checksum as a block's identity. | It compares only versions of one block, so it errs once in four billion, as a read does. Unchanged. |
| A fill holds its lock for a damaged block. A shared disk's flatten does not end. | core-3 and core-2. |
| H49 in a merge of three copies. | It runs `CopyRanges` under a seal, which has the fix. No test of its own. |

## Seeds

The episode "clone outage" draws what the seeds had missed: a long zeroing during a snapshot, and a flatten between an outage and its merge, with
trims and abandoned writes. Its first version ran last, and spent minutes reading the 1 GiB disk of "layered repairs", so it precedes that episode.
