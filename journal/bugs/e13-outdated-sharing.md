# E13: overwrites of snapshot data used up the reserve

**Found by** an independent test of requests.

**Symptom.** With one server cut from the metadata servers, a snapshot and an overwrite took the cluster far beyond its
usable capacity.

**Cause.** That server did not know the snapshot, and reported its blocks as not shared, although it kept them.

**Fix.** At feature level 2, the extent query of a space check names the layer of the write. A block is shared if a layer
that the server takes for live lies between its record and that layer.

**Cost.** Four bytes in that request.

**Test.** `RefusedWriteTest.ServerThatMissedASnapshotReportsItsBlocksAsShared`.
