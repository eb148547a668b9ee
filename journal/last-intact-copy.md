# Keeping the last intact copy of a block

## Problem

An independent check corrupted 40 blocks on one server and let its neighbour be expelled. The new
replica copied them as damaged records and became `current`, and the leader dropped the expelled
replica, which held the only intact copies. "Current" described a position in the log, and the drop
rule took it to describe the data.

A list of every place that discards a copy showed four more cases:

| case | what was lost |
|---|---|
| The source of a drain or a move goes offline during the copy. | As above. |
| The spare is unreachable at the moment when a delta sync meets a damaged block. | The spare's copy, at the promotion. |
| A spare is bypassed, even for a restart. | Its whole replica, although the survivor then has the only copy of its writes. |
| A merge is interrupted beyond the owner's watermark. | The whole replica, which was deleted before a full copy. |

A full copy over an old replica was already safe: a damaged record keeps local data with its checksum.

## Options

| option | verdict |
|---|---|
| Keep the new replica `syncing` until every block is intact | It needs no change in the leader, but one bad block would leave all other blocks with one usable copy. |
| A flag in the config, set at the promotion | It survives a change of leader, but needs a new replicated field and a command to clear it, and misses damage that is found later. |
| Mark a damaged record in the index when a read fails | A read error may be transient, so the mark itself would discard a last copy. |
| **Heartbeats list damaged replicas, and a drop needs a clean heartbeat from each current one** | Chosen. A new leader drops nothing until it has heard from those stores. |

The reported damage must survive a restart. Records that were copied without data are in the index.
For the others, the store's properties keep a range of blocks for each disk, which is verified again.

Reads of such a block wait while the kept replica is away, as they do before an expulsion. Failing them
would turn a recoverable state into an I/O error in a database.

## What went wrong first

The first version reported damage only for replicas in the write set of their incarnation. After a
restart of the whole cluster, the first heartbeats were therefore clean, and the seal that made the
replicas current again dropped the expelled one. The scenario with that restart found it.

## Trims

The same check froze a 2 TiB disk for 126 s. A replica with a gap keeps a tombstone for every trimmed
block. The index stores them as runs, but repair and scrub listed them one by one, and a copy installed
them one by one on its target.

Only a merge needs a tombstone that hides nothing on its source. It now receives runs, and the target
adds tombstones only where it has data below, so the cost follows the target's written data. A log record
for a range of tombstones would have done the same with a new format, and was not needed.
