# How the load generator verifies reads

## Problem

Every benchmark has to check every answer, at up to 600,000 operations a second, for 1 to 2 µs of
CPU each. Skewed traffic makes requests overlap, and misaligned writes leave one block with the
bytes of several writes.

## Options

Only the last was built; the others were rejected on paper.

| option | why not |
|---|---|
| A checksum and an address in each block, as fio does | An old block has a valid checksum, so stale and lost data pass. |
| Keep a copy of the data | As much memory as the working set, and no answer for concurrent writes. |
| Never issue overlapping requests | The owner's ordering code is never exercised, and a hot block queues in the generator, not in the system. |
| A set of allowed versions for each sector | Accepts a 4 KiB block torn between two concurrent writes, and cannot describe a 7-byte write. |
| Data computed from (disk key, version, offset), and a history of writes for each busy block | Chosen. |

The check builds an order of the writes backwards. A write may come last if no acknowledged write
must follow it, and if those of its bytes that later writes do not hide are in the data. Taking a
write only removes constraints, so the greedy search is complete and needs no backtracking. An idle
block with one visible write collapses to a 4-byte version.

Reads that overlap an unacknowledged write are not ordered among themselves. An NBD client resends
writes after a reconnection, so one write can take effect twice, and strict linearizability would
reject correct runs.

## Measured

Drawing a request, generating or comparing 4 KiB and updating the history, in a loop without I/O on
one AMD EPYC core, 256 MiB working set: 725, 724 and 714 ns per operation. `xz` grows 16 MiB of the
data by 892 bytes.
