# Design review

## First review

A reading of `src/client/`, of most of `src/storage/` and `src/metadata/`, and of recent changes to the
fault tests. It looked for lifetimes across `co_await`, references into changing containers, unbounded
growth and reentrancy. The block store, Paxos, the NBD server and the command line were not read.

### Changes to fault tests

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

### Bugs

- **A write could outlive its attachment.** `AbortAll` reached only requests that a segment held. A write
  in `CheckSpace`, which runs only near a full device, survived a forced takeover. The gateway sent it
  when the disk was next attached there, over the other owner's data. `SmallDriveTakeoverTest`
  reproduces it. The history check cannot see it, because a request that is still pending may take
  effect at any time. Of two fixes, cancelling the task was kept; a counter that the task tests needs a
  check after every suspension.
- **A superseded gateway could end the leader.** Its session's `known_disks` is not updated, so a report
  of an unreachable server could look up a deleted disk with `at`. This was found by reading, and has no
  test.

### Structure

Every include between modules points down the layer list, and no role includes another. No source file
exceeds 400 lines. A search for repeated runs of six lines found only declarations and constants of the
same shape. `RequestPipeline` had its own copy of `ObjectPool`, and now uses it.

### Left as it is

- A gateway keeps a `ServerLink` and a `StoreCondition`, and a storage server an address, for every
  server that it has ever seen. They grow with the cluster's history, not with load.
- `RangeLock` is linear in the requests in flight. NBD bounds those; the client library does not.
- `Sealer::CallStore` wakes itself through a shared callback, because `Future` cannot be awaited twice.
- Unequal drives are simulated only with two servers at the start.

## Second review

A reading of all of `src/paxos/`, `src/gateway/nbd_*` and `src/cli/` except `bench/`, and a search of
the tests.

### Bugs

Each has a regression test. The read lease scenario and the integration tests were run without the
fix, and failed. The four rows marked * were found by reading, and have unit tests that were run only
with the fix.

| bug | effect | fix |
|---|---|---|
| A gateway's `read_lease` could exceed the leader's. | **A stale read after a forced takeover (P2).** Only the manual forbade it, and each machine has its own `petal.toml`. | The gateway uses the shorter of the two. |
| * A missing `/dev/mapper/X` or `/dev/GROUP/X` was created as a file, if `device_files.size` was set. | **A replica in memory** counted as durable (P1). | Nothing is created under `/dev`, except in `/dev/shm`. |
| `server remove NODE --device ''` meant the whole server. | An unset shell variable could expel every device of a server that is down. | No option accepts an empty value. |
| `metadata-server replace` accepted swapped or equal addresses. | It printed "Replaced" and changed nothing. | The command checks that `OLD` is a member. |
| * `WriteFile` went through `PATH.new`. | It destroyed that file, and a private key got its permissions. | `mkostemp`. |
| `disk export NAME /dev/fd/1` printed its summary. | The image had 38 extra bytes. | Standard output is recognized by its inode. |
| `disk import` took qcow2 and compressed files as raw. | A disk that cannot boot. | Refused without `--raw`. |
| A new NBD connection closed one that had sent `NBD_CMD_DISC` and shut down its sending side, as libnbd does. | Its outstanding requests got no reply. | Such a connection has no unread request, so it is not fenced. |
| `status --wait` failed after 5 s without a majority. | It could not follow a cold start. | It waits. |
| A failed write to standard output was ignored. | Exit code 0 with the result lost. | Exit code 1. |
| `cluster init` accepted any number of metadata servers. | The number cannot be changed later. | 1, 3 or 5. |
| * The command line had a second, laxer address parser. | `::1:7400` was accepted, and no node could use it. | One parser. |
| `server remove` of a local node without `data/` failed after the removal. | `cluster up` started the node again. | The directory is created. |
| * A formatted gateway configuration lacked `threads`. | None yet. | It is written. |

Three fixes for the lease were considered. Refusing the gateway's registration would stall its disks
at the next failure, for a harmless difference. Recording each gateway's lease in the global state also
covers a gateway that is partitioned while the leader's value is lowered, but changes the stored format,
and a record must then outlive its gateway. The reply to the registration carries the value instead,
and `docs/configuration.md` states the remaining case.

The check for `OLD` cannot be in Paxos: there, a retry of a finished replacement looks like swapped
addresses, and must succeed.

### Paxos

No safety or liveness bug was found. These cases were traced through the code:

| case | why it holds |
|---|---|
| Round 0 of a configuration has no phase 1. | Only the proposer of the configuration uses it, and a promise of round 1 rejects it. |
| A recovered configuration is followed by recovered values. | The leader stops when it is chosen, and later candidates ignore ballots of the earlier configuration. |
| A peer's chosen slot advances between two pages of a promise. | The candidate wins only after learning the highest chosen slot that any page reported. |
| A read spans a configuration change. | The votes of the old configuration are reset, and sequence numbers keep rising. |
| A crash between saving a snapshot and compacting. | Recovery advances the chosen slot to the snapshot's. |
| The leader's storage hangs. | Followers form the quorum until the backlog limit; then it drops messages and steps down. |

Errors about a missing snapshot or entry named no remedy, and now do.

A wrong guess about NBD: that the half-close after `NBD_CMD_DISC` would by itself discard pipelined
requests. With libnbd and up to 2,000 requests outstanding, all were answered.

### Structure

- The fill limits were in six files, with four names for 85%. They are in `protocol/fill_limits.h`,
  whose static assertions state their order. `soft_limit_fraction` was never set, and is gone.
- `LocalStore` keeps the replica table. `StoreProperties` has the boot records, and `DeviceMonitor` the
  health and speed checks.
- Device file creation, `cluster init`, the snapshot and metadata server commands, the image reader and
  writer and the daemon's log each shared a file with another job, and have their own.
- The local cluster had a second role enumeration. The test for a voting metadata server existed three times.
- "Founding" is now bootstrap, and "standing" for election is campaigning.

### Tests

Every enabled test asserts, some through helpers. No Paxos or simulator test sleeps in real time. The
unit tests sleep twice, to stall a real event loop; the integration tests sleep for a real lease to
expire, or for the duration of a pause or a load. The integration tests' time assertions are lower
bounds, which a busy machine cannot break. Nothing was changed.

### Left as it is

- `NbdTransmission` has the request states and the ordering of long reads, which share the current
  request. Its memory accounting became `NbdConnectionUsage`, as `RequestPipeline`'s space check became
  `SpaceChecker`.
- Moving an NBD connection to another thread restarts its negotiation timeout. The connection limit
  still evicts it.
- `paxos::Context` has three public fields that different roles write.
- `cli/admin` includes `cli/local` and `cli/image`, and both include it.
- Creating a file or directory durably is written three times: in `cli/daemon/device_files.cc`,
  `runtime/uring/uring_device.cc` and `paxos/sqlite_storage.cc`.
- The block store's `DISABLED_Measure` tests assert nothing. They are benchmarks, and belong in `bench/`.
- `disk scrub` exits with 0 when replicas were unreachable. Its output counts them.
