# Design review

A reading of `src/client/`, of most of `src/storage/` and `src/metadata/`, and of recent changes to the
fault tests. It looked for lifetimes across `co_await`, references into changing containers, unbounded
growth and reentrancy. The block store, Paxos, the NBD server and the command line were not read.

## Changes to fault tests

| change | verdict | action |
|---|---|---|
| Two reads of one gateway are no longer ordered. | Right: `RangeLock` never ordered them. | Self-tests show that write/write, read/write and write/read order is enforced, and so is the order of sequential reads. |
| The simulated operator adds a server to a full, unhealthy cluster. | Right, but it could hide space that is never freed. | The full-drives episode fails if it needs a server after zeroing. |
| Black-box faults start after each disk has served. | Right: P8 covers disks in use, and a disk that never serves still fails the stall check. | None. |
| The extent model counts only snapshots as sharing. | Right, but it repeated the implementation's formula, as the wrong model had. | It now asks whether a snapshot sees the same record. |
| A reattached gateway may abort requests. | Right. | A self-test shows that the exemption ends with the attach. |
| Clusters with unequal small drives run no further episodes. | **Too weak.** | Reverted; see below. |
| A takeover with a crashed server needs no progress until the links heal. | Too wide: the crashed server may be the unreachable one. | Progress is required in that case. |

With the episodes restored, one of seeds 1 to 2,800 stayed degraded for 900 s although seven servers
had been added. Copies to a full device never finished, and the planner moves nothing off a device
with a copy under way. A longer run of seeds found the same bug, and such copies no longer count.
Afterwards that seed, and seeds 2,801 to 5,300, passed.

## Bugs

- **A write could outlive its attachment.** `AbortAll` reached only requests that a segment held. A write
  in `CheckSpace`, which runs only near a full device, survived a forced takeover. The gateway sent it
  when the disk was next attached there, over the other owner's data. `SmallDriveTakeoverTest`
  reproduces it. The history check cannot see it, because a request that is still pending may take
  effect at any time. Of two fixes, cancelling the task was kept; a counter that the task tests needs a
  check after every suspension.
- **A superseded gateway could end the leader.** Its session's `known_disks` is not updated, so a report
  of an unreachable server could look up a deleted disk with `at`. This was found by reading, and has no
  test.

## Structure

Every include between modules points down the layer list, and no role includes another. No source file
exceeds 400 lines. A search for repeated runs of six lines found only declarations and constants of the
same shape. `RequestPipeline` had its own copy of `ObjectPool`, and now uses it.

## Left as it is

- `RequestPipeline` has three jobs: ordering, space checks and snapshot cuts. The space check should be
  its own class, which would own the waiting writes.
- `LocalStore` mixes boot records, device health and the replica table.
- "Full" has separate thresholds in the store (90, 95 and 99%), the planner and the spare choice (85%)
  and the leader (94%). Only the store's follow `soft_limit_fraction`.
- A gateway keeps a `ServerLink` and a `StoreCondition`, and a storage server an address, for every
  server that it has ever seen. They grow with the cluster's history, not with load.
- `RangeLock` is linear in the requests in flight. NBD bounds those; the client library does not.
- `Sealer::CallStore` wakes itself through a shared callback, because `Future` cannot be awaited twice.
- Unequal drives are simulated only with two servers at the start.
