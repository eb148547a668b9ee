# A paused VM with a write that lacked space ran on its destination with a dead disk

**Found by** an independent test of the clients.

**Cause.** QEMU does not migrate the table of requests in flight. The destination took the resulting base for an invalid ring, and let the guest run.

**Fix.** It counts as an incomplete state. The guest does not run on the destination, so the source can be resumed. From feature level 2 on, such writes
[migrate](e7-pause-in-migration.md).

**Test.** `DestinationTakesABaseBeyondTheUsedIndexForAnIncompleteState`.
