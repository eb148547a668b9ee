# An abandoned write destroyed the last intact copy of a block

**Found by** an independent test.

**Symptom.** A block has undetected damage on replica B. A write of it reaches only A, and then A and the gateway crash. The next owner
continues on B without that write. When A returned, its sync replaced the block by B's damaged record, and the block was lost.

| option | verdict |
|---|---|
| Adopt A's newer block. | A wrong answer if B's copy was read after the takeover, and damaged only later. |
| Write an undo record with each write. | Doubles the written data. |
| **Keep the replaced location until the write is acknowledged.** | Chosen. The store is copy-on-write, so this writes nothing more. |

**Fix.** Each replica keeps up to 8,192 locations that its writes and trims above the watermark have freed, until the watermark passes them or its sync ends.
Replay finds them again, and checkpoints restate them. The repair of a damaged record searches these blocks by checksum, in its own store and in
the other replicas, so an expelled replica can supply one too.

**Still open.** The same three faults lose the block in these cases:

- A device without any other free block reuses these locations.
- The list omits a trim of over 32 MiB in one segment, and the blocks beyond 32 MiB of a segment's unacknowledged requests.
- The release after a trim or a large write is not logged. After a restart, its outdated entry can displace another replica's entry for the same location.
- A checkpoint omits it on a device below format version 3, or whose log has overflowed. A restart then loses it, if that checkpoint followed the write.

**Tests.** `AbandonedOverwriteTest`, `ReplacedBlocksTest`.
