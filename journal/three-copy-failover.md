# Failover and repair with three copies

## Problem

Destroying two of 12 servers lost data on 78 of 150 two-copy disks. The write set, the witnesses and the tail replay already
handled any number of replicas. The open questions were which replicas to add after a failure, and in which order to repair.

## What joins after a failure

| option | result |
|---|---|
| A spare after each failure, as with two copies | Not built. Two current replicas already give every write two copies, and each false alarm would start and drop replicas. |
| Nothing after the first failure, a syncing substitute after the second (chosen) | `three_copy_rules.cc` is a quarter of the size of `two_copy_rules.cc`. |

The cost: while a replica is bypassed as slow, the loss of both others loses the writes since the bypass.

Longest stalls in the simulator (`three_copy_test.cc`, 1,000 requests per second, silent failures): 36 to 40 ms for two servers,
231 to 233 ms for two servers and the leader, and 202 ms for a rack of three and one more server. On real processes and files
(`test_double_loss.py`, five servers on one loaded 32-core machine, one run): 27 ms after SIGKILL and 47 ms after SIGSTOP.

## The merge under a seal stays

The first design said that a three-copy segment without a complete replica waits. That breaks P4 in a short history: A and B fail,
C and the substitute take one write, C is destroyed, and A returns. Every block is reachable, but only `disk recover
--accept-data-loss` would continue. The merge under a seal already accepted a syncing source, so keeping it cost no code.
`ThreeCopyTest.ReturningHomeIsCompletedFromTheSubstitute` is that history. Spares, covers and the merge while serving remain
two-copy mechanisms.

## Conversion needs no state

The first plan gave the rules the disk's count, and let a segment wait for two current replicas before it changed its rules.
Neither is needed. The rules use the number of homes, and a spare could already become `syncing`. Only a merge delays the change.

## Order of repair

Two more lanes of `RepairBudget` were not enough. On a saturated device, a second copy waits for an idle moment for longer than
its priority lasted, so in 10 s it got 408 records and the third copies 1,260. It now keeps its priority while it waits: 408 and 172.

## A wrong invariant

`ValidateConfigTransition` first required a merging replica to be the only current one. Two of 300 seeds refuted that: a planned
change may promote another member during the merge. Had the check aborted, each new leader would have crashed on the same segment.
It therefore refuses the config and records an event, and the simulator fails on that.
