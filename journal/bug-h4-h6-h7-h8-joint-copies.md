# H4, H6, H7, H8: running replicas hold every write, and the segment waits (open)

Found by independent testers (models) of deployment, replication, recorded histories and the core. Nothing here is built: a rule that lets more
segments serve needs the Spin model, with rollbacks and damage, and 100,000 seeds first. Each case is an expected failure in
`tests/simulation/scenarios/joint_copy_test.cc`. The survivor's return ends each wait.

| case | trigger, before the survivor fails | what cannot be proved |
|---|---|---|
| H4 | Servers stop one after the other, after the gateway. | That no write was acknowledged after the last bypass. |
| H6 | The owner changes in order while A syncs. | That A's writes of the old generation were acknowledged. |
| H7 | A stops while the segment moves. | That the target of the move, which has copied, holds no stale record. |
| H8 | A takeover while A is away with a write in flight. | The content of that block before the abandoned write. |
| spare restart | The spare restarts after trimming the generation in which A left. | That A's last write is on the history. |

## Design

A segment may serve if there is a witness of the last acknowledged version R, and every block in every live layer has a replica whose content
is provably the segment's at R or later. These are two separate problems.

**Content.** [The salvage](bug-w7-recovery-erased-reachable-data.md) already bounds each block's version on each replica, and copies the newest.
Serving needs two more proofs:

1. *Nothing is missing.* A block's best lower bound V may be below R only if the runs of the sealed replicas cover (V, R], and each of those replicas
   shows that it has no write to the block: by its change log, or because it started empty and has no record. That covers H7 and chains of former spares.
2. *Nothing is abandoned.* The config keeps the final version of each generation for as long as it has a replica that is not current. A version
   is on the history exactly if it is at or below its generation's final version. That replaces `has_foreign_change`, `IsOnHistory` and
   `trimmed_generation_ends_`, and covers H6 and the spare restart. A syncing replica must also store where each of its runs ended, once it trims them.

H8 is different: the acknowledged content of that block is on no running server. A has overwritten it, and a read may already have returned the old value.
Only that block has to wait, as a damaged record. To avoid it, an uncovered spare must start its full copy at the takeover.

**Witness (H4).** A spare that the owner never contacted proves nothing, and unreleased work that trusted it lost a write after an undetected rollback.
Instead, a bypass under a seal should replay the survivor's tail to the new member and attach it there, before the commit. The member then is a witness
by the present rule. If the owner has provably exited, the bypass can also end its generation, and a config without an owner needs no witness.

## Until then

`disk recover` now keeps the newest version of each block, so it no longer discards the writes that these replicas hold.
