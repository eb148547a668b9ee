# W32: a snapshot gave away the space of a `NO_HOLE` overwrite

**Found by** an independent test of requests.

**Symptom.** A long overwrite with allocated zeros needed no new space. After a snapshot, another disk took its space,
and it failed with everything zeroed.

**Cause.** At a cut, `ContinueRepeatedZeros` frees the remaining blocks and allocates them again, without a claim.

**Fix.** It claims all of them first, and sends the reservation ahead of the trim on the same connections. Two similar
mistakes are fixed too. Claims were released in proportion to the progress, although the holes may come last; they now
shrink only to what the remaining blocks can need. And an overwrite that was checked before a cut could be issued after
it; it is now checked again.

**Cost.** If the holes come first, the claim lasts longer than necessary.

**Tests.** `RefusedZerosTest` and `RefusedWriteTest.OverwriteIsCheckedAgainIfASnapshotPrecedesIt`.
