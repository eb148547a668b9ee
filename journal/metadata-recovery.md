# Recovering the global state

## Problem

With two of three metadata servers lost, disks served until the next restart and then never again,
although every block was intact. A store held positions, but no config, disk name, size or slot count.
Any surviving copy of the state can be stale: it may call a replica `current` that was bypassed since.

## Options

These were compared on paper; only the last was built.

| option | why not |
|---|---|
| Restore the backup as it is | A bypassed replica serves old data, and a complete map update deletes every newer disk. |
| Stores persist each config, and the highest epoch wins | Every bypass would add device writes to the failover path: an estimated 2 MB per store with 3,000 disks on 4 servers. It still proves nothing while a store is missing, because that store may have bypassed the ones that answer. |
| A recovery mode in the leader | Every part of the leader would need a state in which it must not act. |
| An offline command that fences all stores and trusts only positions | Chosen. With all stores present, the highest position bounds every acknowledged write. Marking the replicas at that position as a restarted write set lets the ordinary seal do the replays and merges, so recovery has no repair logic of its own. |

Disk records are stored with the replicas, because a backup cannot be synchronous. They change only
with administration, so a bypass costs one extra 4 KiB block, on the spare. A stale attachment would
revive a fenced VM, so the whole record is stored, not only name and size.

## Wrong guesses

- The generation's base looked derivable from a syncing replica's `run_start`. It is not: a run can
  start before the base, and a stale replica at exactly that version would then enter the generation.
  With an unknown base, the rebuilt config names one that no older replica can match.
- The head layer must jump, like the epoch and the generation. A gateway can write to a new layer
  before any store has the record, and later writes to a lower layer would be hidden.
- The stores' own blocks first counted as used bytes, so an empty cluster no longer reported zero.
  They now lower the capacity.
- Disk identifier 0 was the first choice for those blocks; the block store's model test uses it.
- The first version trusted every store that answered. Review restored a sole survivor from an old image
  and read old data. A store is now checked against the boot that the stale state records.
- Unknown stores were renumbered, and a second recovery took the gap for missing devices.
- Three of 34,000 seeds stayed unhealthy after a recovery: a cancelled drain came back, a disk that was
  deleted while its servers were away came back without data, and an outdated config made a whole
  segment look lost.

## Limits of the evidence

The simulator's episode destroys the majority under overlapping faults, and recovers from the
survivor's storage, an older image or nothing. It stops administrative changes first, because one that
reached no store is lost by design.
