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
