# W7: `disk recover` erased reachable data

Found by independent tests of operations, deployment and replication.

## How it showed

The survivor is lost while a new home or a returned server is copying. `disk recover` kept the nearly empty spare, and deleted the
replica with most of the data.

## Cause

`BuildRecoveredConfig` ranked by `HasAllOlderData`, which is true for a spare. A better ranking would not be enough: each replica
holds writes that the other lacks, and only one was kept.

## Fix

Before the recovery, one replica *salvages* the others under the seal (`storage/repair/salvage.cc`). Records have no versions, so
`salvage_plan.cc` derives two bounds for each replica, block and live layer: it has every write up to one, and none above the other.

| evidence | lower bound |
|---|---|
| no gap, or the block is below a cursor of the present run | `last` |
| the block is older data | `gap.base`, or nothing beyond `copy_cursor` |
| a logged write or repair in this layer or below | its version; `last` if it is in the run |
| any record of a replica that started its run empty | `last` |

An unlogged record may be as new as the horizon, and a hole that precedes the first write proves nothing.
The replica with the highest lower bound wins. If another differs and may be newer,
the segment is refused before anything changes. The command first finishes its other segments. The remedy is [`--give-up`](refusal-remedy-zeroes-segments.md).
The salvaging replica also restores its damaged blocks from the others. Those stay `offline` with their data until two
replicas are current, unless they are needed as the second copy. A newest version that is damaged everywhere reads as an error, as after any
copy; an older intact one would hide the loss.

A salvage is logged like an interrupted merge, so a survivor that returns after a failed command reverts it.

Three changes keep evidence that was discarded. Without the last, 10 of 960 model runs were refused although no log had overflowed.

- `Gap::started_empty` outlives the first copied batch.
- A full copy raises the horizon at its end, not at its start, so the writes of an earlier run stay logged. The Spin model does the same.
- A repair in the change log names its lowest layer.

An independent test of this fix was refused in 5 of 16 runs after a crash during a full copy, whose cursor was stored one commit after its records.
The cursor now follows them at once (`CopyCursorTest`).

## What is still refused

A commit that reaches its size limit can still separate those two. A salvage that was interrupted within a block can leave it in doubt.
A replica with stale records, or with two runs, has overflowed its change log, and another replica that stopped earlier differs from it.
Storing the end of each run in `Gap` would shrink that case, and needs a new device format.

The reproduction with a full copy no longer reaches `disk recover`, because [that disk now serves](h5-full-copy-ended-the-cover.md).
`LevelZeroRecoveryTest` has the same history at the feature level where it still waits.

## Cost

A recovery takes as long as copying the newer blocks and reading the duplicated ones. It is refused while a reachable replica's
server runs an earlier release. One more bit in the flags of a gap, which 0.4.0 ignores.

## Tests

`tests/simulation/scenarios/recovery_content_test.cc`, and `RepairModelTest.RecoveryKeepsTheNewestReachableVersions`.
