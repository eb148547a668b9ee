# W52: a flatten changed a clone after `disk recover` of an ancestor

Found by an independent tester (a model) of restores and recoveries.

## How it showed

The recovery brought back data that the parent had trimmed, and the clone and a new snapshot showed it, as documented. After a flatten, both had zeros there.

An independent tester (a model) of takeovers found the same after a flatten that was refused during an upgrade and repeated after it (adoption-2). The first fix lacked the reset at level 4.

## Cause

Two steps assumed that a hole of the parent stays one.

1. A flatten that had passed the hole resumed at its position.
2. A trim over the hole leaves a tombstone above the clone's older data. A tombstone shows the parent, but a fill put the parent's data below it.

## Fix

1. The recovery resets the position of every descendant's flatten.
2. A fill also covers the blocks with such a tombstone, and replaces it by the parent's data.

Both need feature level 4: the first changes the result of a command, and for the second, a replica of 0.6.0 would store other records than its peer.
The server that prepares a fill marks it, so that all replicas decide alike.

Below that level, an upgraded gateway fails the flatten of a clone if an ancestor has ever been recovered. The damage needs the unlink, so its fills until then are
harmless. The rise to level 4 resets the position of every flatten. A gateway of 0.6.0 keeps the defect.

Reading a tombstone as zeros was rejected. It is dropped with the snapshot below it, so a deletion would change the clone.

## Cost

A flatten reads the records of such blocks, and after a recovery reads the parent again. It writes nothing twice. During an upgrade, a descendant of a recovered disk cannot be flattened.

## Tests

`FlattenAfterRecoveryTest.FlattenCopiesTheHolesThatItHadPassed` and `FlattenKeepsWhatATombstoneShows`, and `ParentRecoveryDuringUpgradeTest`.
