# W26: a recovery kept the stale replica that restored metadata servers had promoted

Found by an independent test of metadata recovery.

## How it showed

Metadata servers were restored from images, and a stale storage server started first. They moved it to a new generation.
The advised recovery then overwrote the newer writes on the other servers.

## Cause

The recovery assumed one history, in which a higher generation contains every acknowledged write of a lower one.

## Fix

Each store keeps the first epochs of the last 8 terms, so two stores can prove that their histories differ. For stores
of released versions, the terms of the state serve. `ResolveForks` then compares the last writes instead of the
generations, and drops a replica only if a complete one provably has all its writes. Otherwise the command refuses even
with `--accept-data-loss`, and the operator stops one side, whose devices keep their data.

Always preferring the longer tail was rejected. In a single history that tail was never acknowledged, and reads may have
shown that it was abandoned.

Restored servers can still serve old data until a witness registers; see the proof for W13. A dropped replica is deleted
by its store's first map update. A power loss before that commit, but after the store was added to the segment again, is
not covered.

## Cost

About 110 bytes of store properties. The comparison is conservative: it also refuses if the original history wrote in a
later generation and no state shows where that generation began.

## Tests

The three `MetadataForkTest` cases with `Recovery` in their names.
