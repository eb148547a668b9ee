# Requests that wait for one block

## Problem

The owner orders overlapping requests, so each request for a popular block took its own round trip.
When latency rose, that block's queue grew until it stalled the whole disk.

## Options

| option | result |
|---|---|
| Send all waiting 4 KiB writes at once, in order (45bb72e) | Wrong. A replay under a seal gives each write of the tail the source's present record. With two writes of one block in the tail, a replica that was interrupted after the first held the second's data at the first's version. A third replica that had received only the first write kept the first's data, and both became `current`. `HotBlockTailTest` showed a read of write 6 followed by a read of write 5. The seeded runs had not found it. |
| Replay only the last of the overlapping writes | Not built. It leaves a hole in the change log's sequence, which tail and delta listings assume is complete, and older servers would still diverge. |
| Send only the last waiting write's data | Chosen. The writes in flight never overlap, as before, and the devices do one write instead of several. |

The merged writes finish together, so no request can observe the data that was not sent. The
simulator's durability check therefore accepts, for a 4 KiB write, the data of a later write to the
same block that is still in progress, with the same number of copies.
