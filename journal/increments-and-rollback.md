# Increments and rollback

## Naming the base

An increment must be refused on a wrong base, take time by the changed data, and accept a disk that came from a raw image, which has no identity.

| option | result |
|---|---|
| A snapshot identifier | A raw image cannot carry it. |
| Hashes of the old content of the changed blocks | Accepts a base that differs elsewhere, such as one that has skipped an increment. |
| A sum of the index's checksums | They are XXH3 over the disk's identifier too, so two disks cannot be compared. |
| An XOR of block hashes, kept in the global state | Chosen. Full exports and imports compute it from data that they read anyway. |

The price is that an export reads the old version of each changed block, also of a trimmed one. Only the last option was built.

## Listing changes

A store compares what two layers see, instead of listing the records between them. Tombstones over holes, which only some replicas
keep, then do not matter. A query has any length, and the store answers for a prefix of bounded work. The fixed 64 MiB of an extent
query would need four million requests for a 256 TiB disk.

The first version reported growth from the block that holds the base's end. For a size that is no multiple of 4 KiB, the import then
zeroed the old part of that block. The test with a 24 MiB + 512 B image found it.

## All or nothing

Discarding the head's records would make an undo free, but a spare cannot record an erasure, so a merge would bring the records back.
Making the disk a clone of its snapshot would deepen the chain with every rollback, and separate the disk from its later snapshots.
A restore therefore writes through the ordinary path, behind an undo snapshot and a reservation that refuses attachments. It writes
data before holes: undoing a write is an overwrite, which a full cluster accepts, while undoing a trim needs space.

## Groups

Cutting each disk in one command is not one instant: a write that disk A acknowledges above its snapshot can cause one that a late
owner puts below B's. Owners therefore hold acknowledgements until all have cut. Holding until the snapshot is finished would stop
disks while the metadata servers are down. With a timeout alone, the leader could finish a group whose hold had expired. So each owner commits
only if it was still holding when it learned that all were, and aborts otherwise. No clock decides safety.

Owners first reported at the start of their cut. A write inside A's snapshot could then be acknowledged after one outside B's, which P5
forbids. They now report once their earlier writes are acknowledged.
