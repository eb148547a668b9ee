# A clone of a clone read zeros after a detach

**Found by** one simulator seed in 4,000, in which a flatten lost its disk and regained it.

**Cause.** When a gateway stops using an ancestor, its session gets an empty view. `CloneReader` took that for the end of a
flatten, and repeated the pending reads without the grandparent. A read of the next attachment could share such a read, and got
zeros. A flatten then skipped those blocks for good.

**Fix.** An empty view leaves the link as it is.

**Test.** `CloneTest.ReadThatOutlivesADetachKeepsTheGrandparent`. It was derived from the seed's log; the seed itself was
not run with the fix, because later commits changed its schedule.
