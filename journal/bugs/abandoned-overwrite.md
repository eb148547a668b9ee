# An abandoned write destroyed the last intact copy of a block

**Found by** an independent test.

**Symptom.** A block has undetected damage on replica B. A write or trim of it reaches only A, and then A and the gateway crash. The next owner
continues on B without that write. When A returned, its sync replaced the block by B's damaged record, and the block was lost.

**Rule.** A store never reuses the data that a write has replaced while an owner may abandon that write. When space runs out, writes wait.

| option | verdict |
|---|---|
| Adopt A's newer block. | A wrong answer if B's copy was read after the takeover, and damaged only later. To exclude that, B would have to log its reads until A returns. |
| Write an undo record with each write. | Doubles the written data. |
| Keep up to 8,192 replaced locations as a hint, and reuse them on a full device. | The first fix. Each limit of the hint was a case of the loss: large trims, over 32 MiB in flight, a full device, an unlogged release, checkpoints that omitted the list. |
| The owner splits trims and limits the bytes in flight. | Makes that bound true, but a trim then takes time by its length, and the other cases remain. |
| **Make the list a part of the logged state, without a limit on its content.** | Chosen. The store is copy-on-write, so no more data is written. |

## How it works

- A flag in the log record says that a write keeps what it replaces, so the logs of earlier releases replay as before. In 0.6.0 the flag needed
  feature level 3; see [W62](w62-abandoned-write-in-upgrade.md).
- Only log records change the list, and every checkpoint restates it. Replay therefore rebuilds it exactly, and recovery treats its
  locations as used. A release without a later write is an ordinary update of the replica's watermark.
- Each entry has its checksum. The repair of a damaged record asks its own store and the other replicas, expelled ones too, for that checksum.
- The writes of a run that a takeover has cut short keep their data until the sync ends.

Three more cases of the same loss had not been listed: a spare or a syncing replica kept nothing; a clone's trim kept nothing; and the
deletion of a snapshot freed data that only the abandoned write hid. Independent random schedules found the last one.

## Waiting without a deadlock

A write holds space on one store until another has taken it, so two nearly full stores can wait for each other.

| step | result |
|---|---|
| Only wait. | Not run: each of two stores can give its last blocks to a write that the other lacks. |
| A store keeps its last 64 blocks for writes that all stores with lower identifiers have. | `GrantedSpaceTest` deadlocked: the spares' new data took those blocks for good. |
| Apply that order earlier, to every write. | It still deadlocked, and writes to holes took a second round trip. |
| **Order only overwrites, and count kept blocks against the capacity for new data.** | Chosen. A store defers an overwrite that is out of order, or not its segment's oldest, once it would keep over a quarter of its remaining space. |

A store that is short of space, or has trimmed a stripe, asks the owner for the watermark; otherwise the release would wait for the next lease renewal.

A sync that reverts a large trim needs as much space as the replica keeps. If that is missing, the replica first reads those blocks from a current
replica, which restores its damaged ones, and then frees them [as it copies them](km15-sync-frees-replaced-data.md).
The first version hung here, because the waiting sync held the device's repair turn, which that restoration needs.

One wait remains, in [known issues](../../docs/known-issues.md): the unacknowledged writes of a dead gateway can hold the last blocks of a device.

**Cost.** Two storage servers on real files took 15,000 overwrites of 4 KiB a second, on a heavily loaded machine. In three alternating runs of 6 s,
they used 1.54 to 1.80 s of user CPU time before, and 1.66 to 1.77 s afterwards. The two builds differed in other fixes too.

**Tests.** `AbandonedOverwriteTest`, `FullDeviceOverwriteTest`, `ReplacedBlocksTest`, `RandomReplacedBlocksTest`.
