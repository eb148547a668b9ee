# 3.2: a storage server accepted writes beyond the end of a disk

**Found** during development, as a limit of the design.

**Symptom.** A host with the credential of a disk's owner could fill devices through a small disk. It could do the same by
writing one block in many layers.

**Cause.** A server did not know a disk's size, and checked a write's layer only against finished snapshots.

**Fix.** At feature level 2, map updates carry each disk's size and head layer. A server answers a write beyond them with
`kOutOfBounds`. The owner may know of a resize or a snapshot first, so it then sends the bounds, which the leader has signed,
and repeats the write. That needs no metadata server.

A grant applies whatever its epoch: a server that was dropped from a disk misses its resizes, and can become its spare again
through a forwarded view. A server that knows a disk only from such a view accepts any write until the leader's update arrives,
so that a failover needs no further round trip. The layer after the head is allowed for the same reason.

**Cost.** The first write to new blocks can take one retry. Each disk view has one more signature. A server that has missed
the key of a revocation accepts a grant only once it has a tunnel.

**Tests.** `AuthorizationTest.OwnerCannotWriteBeyondTheEndOfTheDisk`, which replaces the expected failure, and
`OwnerCannotWriteToALayerOfNoSnapshot`. `ResizeTest.ServersWithoutAPathToTheLeaderAcceptTheNewBlocks` covers the grant.
