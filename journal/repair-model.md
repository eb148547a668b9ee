# Why 130,000 seeds missed two wrong merges

## Problem

A merge could take [a stale replica for a spare](bugs/w1-stale-replica-as-merge-source.md), or
[reveal a snapshot's data](bugs/w2-merge-revealed-snapshot-data.md). Seeds ran merges, snapshots and zeroing, and found neither. The reasons,
from reading the workload:

| bug | it needs | seeds had |
|---|---|---|
| W1 | A hole in block 0, and two records in the first written block. | `CheckProgress` wrote block 0 of every segment before each episode. Only zeroing that block again, in every live layer, made a hole. |
| W1 | A stale replica that has rejoined, and has copied nothing when the others fail. | Repair of a few blocks started within a millisecond. |
| W2 | Data, a snapshot, zeros, a snapshot and data in one block; then zeros and a deletion during an outage. | The merge episodes stop the administrative workload. |
| W2 | The merge reaches the block before the background collection does. | Disks of at most 4 MiB were collected in one step, 1 ms after the deletion. A merge starts 10 to 300 ms after the server's return. |

The Spin model has no layers, and tests emptiness correctly.

## What changed

`seeded_run/modelled_disk.cc` keeps an exact model of a sparse disk and its snapshots. `modelled_outages.cc` takes it through outages with
reused spares, overflowing change logs, expulsions and crashes during repair. After each step it reads every layer directly from each replica
that claims to be complete, and checks that a replica which claims to hold only its run has no stale block. Every seed without small drives
or destroyed copies now ends with three such outages. They come last, so that a seed keeps its earlier schedule. `RepairModelTest` runs six.

| planted bug | failing seeds of 1 to 100 | failing model runs of 192 |
|---|---|---|
| `stale_replica_holds_only_run` (W1) | 41 | 174 |
| `merge_relies_on_hidden_tombstone` (W2) | 8 | 16 |

## What failed

The first version had all the ingredients, drawn uniformly, and caught neither bug in 192 runs. W1 needed the check of the claim itself. W2 stayed
near 1% with denser writes and a scripted order of changes, until the collection was slowed to outlast the leader's retry delay.
Having the right operations is not enough; only a planted bug shows whether a workload reaches a state.

## A false alarm

`ModelledDisk` assumed that each `snapshot create` takes one layer number. If the leader aborts the cut and the client's retry
succeeds, it takes two, and the model then read the wrong layer. Seed 31020596 at `905982b` failed in this way; its real head layer
equalled the model. The model now takes the head layer's number from the global state after each creation. Its contents remain its own.
