# A bypass without a seal

## Problem

Every bypass took a proposal, a seal of the survivor and an activation, so the leader needed a path
to the survivor. Two fault tests showed the consequences:

- With one server killed and its neighbour cut from the metadata servers, disks froze until the partition
  healed (P4). After 15 s the leader even sealed the spare of a segment that was serving.
- Two neighbours behind such a partition were reported as expelled, and completed writes for 30 s more (P3).

## Options

| option | outcome |
|---|---|
| One compare-and-swap on the epoch, with the spare | Built. No violation in 5 new Spin configurations, nor in the other 21 with `PLANNED_BYPASS = 1` (run once). |
| The owner bypasses without a commit; configs derived from "server is out"; a late record; a trusted restart; an early spare | Each violates a property; see `spec/shortcuts.pml`. |
| A planned bypass of the covering spare, or one that leaves a single member | Safe in the model, but if the survivor is dead already, no witness is left. Both keep the seal. |
| Owners relay signed seals and reports | Built, for the changes that still need a seal. |
| A server's whole leader session through another node | Not built: a relay ends TLS, and the session carries the signing key. It would also cover a server that restarts behind the partition, which remains a gap. |
| The leader probes through the owners for every segment without a path | On paper, 400,000 calls every 2 s while a large cluster is down. Owners report stuck segments instead, and such probes have a budget. |

## What the draft missed

The draft was safe, but less available than the seal, which had proved that the survivor was alive.

1. **The survivor and the owner are both dead at the commit.** The bypassed replica holds everything,
   and nothing proved it. It and its replacement now form a joint witness.
2. **That witness allowed a stale read**, because an owner granted itself the lease of each new member
   (`carry_only_old_lease`). The old view's lease now carries over instead, which also removed the
   two exceptions that the self-granted lease had needed.
3. **A quick rejoin erased the joint witness.** A scenario found it. The replica now rejoins only once
   the owner or the survivor has confirmed the bypass.
4. **When all servers were killed together**, the first verdicts bypassed to dead survivors and dead spares.
   A survivor whose session has just closed is therefore sealed.
5. **Snapshots.** The black-box check found that a partitioned server refused new snapshot attachments,
   and the simulator that a disk without an owner had no relay. `snapshot create` was also refused,
   because status called the segment unavailable.
6. **A gateway had stopped looking for a path to a bypassed server**, so it could not relay a seal to one
   that only other servers reached. The black-box check found that too.

## Wrong guesses

- Spin needed only the bypassed replica's lease for a joint witness. Its stores are durable at once; a real
  spare can grant a lease and lose its attachment in a restart. The code waits for both leases.
- An undetected rollback seemed tolerable whenever the other home is reachable. After a bypass the spare
  is the peer that counts: Spin lost a write when neither it nor the owner was sealed. That is P6's
  known limit, and the model now states it for the whole write set.
- The sync from an interrupted merge showed no violation without its rule until the configuration allowed
  two failures. With one, a tail replay always closed the difference first.
- A takeover stalled for 2 s in one scenario. It had ended an earlier attempt, and inherited that
  attempt's back-off. A change is now repeated at once if the segment was marked while it ran.
