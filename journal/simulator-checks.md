# What the simulator checks, and when

## Problem

The safety check must cover unaligned writes, zeroing, several gateways on one disk, crashed
gateways and snapshots. The progress check must never demand availability that P4 does not promise,
or its failures would be ignored.

## Safety: options

| option | outcome |
|---|---|
| A shadow copy of each disk, compared on every read | Rejected on paper. It has no single right answer while two gateways share a disk, or after a write whose gateway crashed. |
| A register checker that relies on unique values | Rejected on paper. Zeroing repeats a value, and a sub-block write mixes two. |
| A search over each block's possible contents | Chosen. It keeps whole 4 KiB contents, so a torn block or a lost read-modify-write needs no rule of its own. |

The search is exponential in the abandoned writes to one block, so the workload keeps at most 10
requests pending on a gateway. An indeterminate write must take effect before its failure or never.
Ordinary linearizability lets it take effect at any later time, and would accept a value that flips
after a takeover.

A snapshot is one more read of each block, over the interval of its creation. Checked block by
block, that accepts a snapshot that holds a write but lacks one acknowledged before it was sent. The
interval therefore starts at the latest invocation among the writes that the snapshot contains.

## Progress: options

| option | outcome |
|---|---|
| One random fault stream, with P4's conditions computed from the placement maps | Rejected on paper. The check would trust the state of the system under test. |
| Episodes that start from health `ok` on a quiet network | Chosen. One fault from there leaves a copy of every block, whatever the maps say. Overlapping faults require progress only after healing. |

Bit rot does not show in health until a read finds it, so a drive damage episode ends by wiping the
damaged server. Otherwise a later single fault could hit the only intact copy.

## Measured

The workloads and checks were first run against a throwaway in-memory disk service in place of the
three roles. Of seeds 1 to 300, only the 21 with a full-drive episode failed, because that service
has no capacity limit. With one write in 200 silently dropped, 35 of seeds 1 to 50 failed.

The event queue ran 6.1, 8.4 and 7.5 million events a second in three runs, with 200 pending timers
(GCC 12, `-O2`, one core of a busy 32-core virtual machine).

## Reaching the rare branches

Random faults almost never put a second fault inside a window of a millisecond. The new episodes
build the precondition (writes held on one link), run until a coverage mark, and inject there.

| mark, per 100 seeds | before (seeds 1 to 300) | after (seeds 1,001 to 2,500) |
|---|---|---|
| `repair.merge` | 36 | 57 |
| `repair.replay_tail` | 91 | 112 |
| `repair.own_changes` | 174 | 129 |
| `repair.newer_write` | 49 | 107 |
| `client.hold_for_cut` | 16 | 25 |
| `client.reissue_writes` | 8 | 41 |
| `storage.behind_watermark` | 0 | 3,308 (every retry counts) |
| `storage.discard_merge` | 0 | 11 |
| `storage.out_of_space` | 0 | 16 |

The common marks gained little, because 23 kinds of episode now share a run of the same length. A
seed took 0.39 s of CPU before and 0.45 s after, on a machine at twice its core count in load. The
profile is flat after 19% in `memmove`; one copy less per packet and a `malloc` that keeps freed
memory were not measured by themselves.

## Two stricter checks

**Durability at the acknowledgement.** The drives report each flushed block, and its first word
identifies the write. A missing spare used to need the loss of the survivor to show (seed 27); it now
fails seed 1.

**Snapshots.** Starting the cut at the latest invocation accepts a snapshot that holds a slow write
and lacks a later one acknowledged before it, which is exactly what holding acknowledgements
prevents. The cut now starts at the latest acknowledgement among the contained writes.

## Bugs found

| symptom | found by | cause | fix |
|---|---|---|---|
| Storage servers deleted a disk after all metadata servers were rolled back | scenario | Stores recorded the highest epoch only every 5 s, and the old state's epoch can overtake it. | Stores record (epoch, term) with each map change. Comparing with the leader's first epoch was rejected on paper: the next leader forgets it. |
| A sync never finished on a full 8 MiB device | scenario | A batch of 256 blocks needs its space before the old blocks are freed. | A batch is at most 1/64 of the device. |
| One copy of an acknowledged write, with two servers up | durability check, 1 of 1,500 seeds | The only possible spare was being probed, and so excluded. | It is the second choice. |

Three more of those 1,500 seeds failed by the test's error: the takeover episode required progress
while the only live copy was unreachable and no neighbour could relay. So did two of seeds 2,001 to
2,800: one required two copies of more data than the smaller drive holds, and one took a detached
gateway's old export for the new attachment that was still pending.

## Planted bugs

22 of 24 were caught at once. The two others showed scenarios that reached their mark without the
harm. The interrupted merge was repaired anyway by the delta sync of the missed writes; the harm needs
a replica that missed no acknowledged write, and a failed replay before the merge. The rolled-back
leader's epoch did not overtake the stores' in 30 idle seconds; the scenario now sends 100 commands.
14 of the 24 fail one of seeds 1 to 100. Those that need four or more steps in order, such as the two
stale leases, are caught only by their scenarios.

## Runs of 100,000 fresh seeds

| seeds from | completed | failed | causes, all fixed |
|---|---|---|---|
| 1,000,001 | 100,100 | about 25 | One copy while a store was avoided as unreachable; very small full drives; a device that booted late; a refused drain; two errors of the checker, which ordered one gateway's reads. |
| 2,000,001 | about 100,000 | about 18 | A write that waited for space hung a detach; false reports of unreachable servers; the planner did not relieve a full device. |
| 3,000,001 | 92,400 | 1 | **Data loss.** A merge's source was dropped and added again at the same version, between two batches. Each batch now checks that the source still covers the gap. |
| 4,000,001 | 101,200 | 1 | **A frozen disk.** The delayed registration of a gateway that had lost power replaced its running successor. The leader now pings a gateway before it replaces an instance. |
| 5,000,001 | 101,200 | 0 | The check for a late registration refused 345. |
| 6,000,001 | 24,000 | 1 | A slot outgrew every device, and `status` asked for more of the same size. It now asks for larger ones. |
| 7,000,001 | 101,200 | 2 | New writes starved a refused one on a slow device; they now queue. A resumed gateway sent a write before it learned that it was deposed. |
| 8,000,001 | 101,200 | 2 | A takeover activated a config whose only current replica had died during the catch-up. A read between two merged writes that failed was issued again, and saw the later one. |
| 9,000,001 | 101,200 | 1 | A restarted gateway sent its first writes before any store had reported its space. They took two drives from 94% to full, and a snapshot waited for the write that did not fit. |
| 11,000,001 | 50,000 | 0 | |
| 13,000,001 | 32,000 | 1 | A misaligned write passed its space check, and was not counted as pending while it read its edges. A second write passed meanwhile, and the two filled a drive. |

Each of these causes from 3,000,001 on has a scenario.

Two first attempts failed existing scenarios, and were replaced. Holding every write without a lease kept a
partitioned gateway's write from the expelled server, which the scenario for P3 needs, and would cost idle
disks a round trip. Merging no write behind a read doubled the latency of a contended block.

For seed 9,033,060 we first guessed that a snapshot's cut had turned admitted overwrites into allocations.
A log of the used blocks at each write showed instead that all allocations came in the first 220 ms of a new
owner. That made the rejected rule the right one after all: every write now waits for a lease, whose replies
carry the free space. It also replaced the detection of pauses in the gateway. The scenario for P3 now sends
its write under a lease and delays it in the network until after the expulsion.

## Audit of the exemptions

By an independent review. The [black-box checker](blackbox-exemptions.md) has its own list. A *coverage gap* is a case
that no seed reaches or checks, and for which no defect is known.

| exemption | verdict |
|---|---|
| At feature level 1, the metadata partition heals after the server's restart, and cuts no gateway if a disk is shared (`55cee46`). | It checks all that the episode of 0.4.0 checked, and more. It does excuse waits that P4 forbids, which are a known issue. It can also fail from that issue: 8 of 300 level-1 runs of the episode did, all with a cut gateway. At level 2, none of 800 did. In another 300 seeds with three such episodes each, 7 failed. All were waits: after healing, every request was answered, and both copies passed the checks. `KnownBugFailoverWaitsForTheMetadataPartition` shows the issue. |
| The stall bound is 30 s while any drive is slow. | A known issue without a spare. It no longer covers a single fault with room for a spare, also on small drives, or the slow drive of a retired server. With three slow drives in each of 112 seeds of small drives, 2 exceeded even 30 s, both on two servers. Of 600 runs with only slow drives and a bound of 6 s, 13 failed on two servers, and 3 beside another server's restart, which is now a known issue too. |
| No command runs in the last phase of a metadata disaster, which always accepts data loss. | A coverage gap. [The bug](bugs/1.5-recovery-undoes-command.md) is fixed and has scenarios, and the seeds still reject lost data. |
| The workload stops while the drives are filled and freed. | Justified: its writes and trims would change which requests need space. |
| 50 ms pass after the race for space. | Now only below feature level 2, a known issue. |
| A takeover heals the network if a second server has crashed. | Narrowed to clusters of two servers, which have no relay left. |
| A cluster with a device at 94% gets another server; seeds with small drives accept `ENOSPC` from a third of a drive on, and mostly one copy. | They used to accept it at any fill. The lowest fill at a refusal in 1,200 seeds was 46%, and seeds 1 to 3,000 with small drives pass without an added server. Early `ENOSPC` and single copies on full devices are known issues. Overwrites in a full cluster are checked strictly. |
| One gateway's reads are unordered; a revoked attachment aborts requests; one server holds one copy. | No promise says otherwise. |
| Old images without a witness are excluded. | A known issue. |
| Any request of a disk that was ever shared could abort. | [Narrowed](bugs/2.13-silent-shared-owner.md). |
| Two copies are required only in some episodes. | Now also during a partial partition, and beside a metadata partition. The other episodes are a coverage gap. |
| Overlapping faults need progress only after healing; timed failures skip shared disks. | Coverage gaps. The black-box checker judges overlapping faults, and single faults bound shared disks by 6 s. |
| Metadata outages skip shared disks. | A documented [limit of P8](bugs/2.14-p8-exclusions.md). |
| The Spin model omits progress, layers, a second damaged block and unflushed data. | A documented coverage gap. |

Outside the simulator, these excuse no broken promise: the longer timeouts of emulated machines, the guest's extra 8 KiB, the shorter
fuzz runs, the paused server of the lossy-link test, and the Paxos test's count of damaged members. The upgrade tests now run in CI. The
systemd and clone tests still run only on request, and [promises](../docs/promises.md) lists cases without a test.
