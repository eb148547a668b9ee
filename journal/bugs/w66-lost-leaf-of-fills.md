# W66: a lost index leaf of fills hid a clone's later writes

Found by an independent tester (a model) of layers and indexes.

## How it showed

A spare held only the fills of a flatten, and lost a leaf. It then became a home, and served the parent's data or zeros in place of the
clone's writes, beside an intact survivor. A merge from such a spare erased those writes on its target too.

## Cause

A lost leaf yields lost records up to its highest layer. Ordinary writes only ascend in layers, so no replica has a higher record that this one
never got. A fill writes layer 0 late. The restoration then replaced the lost record by the survivor's content of layer 0 only, and the copy
omitted those blocks, as it does all that have a record of the spare.

## Fix

A lost record stands for every layer up to its block's next record, as a read sees it. `ResolveLostRecords`, which the restoration, the sync, the merge and
the salvage share, decides each of those layer groups in which a record or a logged change of either replica lies. The groups between them cannot differ.

A copy that omits a block with a lost or damaged record also reports that damage, so it ends only after an attempt to restore it.

Lost records up to the head were rejected. A write that is in flight below the head would lie under a record whose version bound denies it, and
the cost of a lost leaf would grow with the snapshots (H41).

## Cost

One more pass over the changes of a batch for each lost block.

## Tests

`CloneLostLeafTest`, for a full copy and for merges.
