# Copies that consist of several replicas

## Problem

In H4, H6, H7, H8, 2.4 and 2.6, running replicas together held every acknowledged write, and the segment waited for the survivor.

## The rule

A segment may serve if a *witness* bounds the acknowledged writes, and one replica can be brought up to that bound. That takes four proofs:

| proof | evidence | bugs |
|---|---|---|
| No write above R is acknowledged. | Each write set has a member besides the survivor, and the config says from which version that member has been needed. | [2.4](bugs/2.4-spare-without-owner-contact.md), [H4](bugs/h4-orderly-shutdown.md) |
| Nothing is missing. | The runs of replicas that started empty cover the gap, alone or in turn. | [H7](bugs/h7-target-of-a-move.md), [2.6](bugs/2.6-replaced-spare.md) |
| Nothing was abandoned. | The config keeps the end of each generation in which a run ended. | [H6](bugs/h6-owner-change-during-sync.md) |
| What was abandoned is replaced. | The replica's own change log, block by block. | [H8](bugs/h8-abandoned-write.md) |

All evidence is positive: a missing field or an evicted entry makes requests wait.

## Options

| option | result |
|---|---|
| Serve from the [salvage](bugs/w7-recovery-erased-reachable-data.md), which bounds each block's version. | Not built. It reads the whole index under a seal, while requests wait. |
| Merge from any replica, by its change log. | Not built. It ends with an overflow of that log. |
| Trust a bypassed replica and an uncontacted spare, without a recorded bound. | Unreleased work did, and lost a write after an undetected rollback. Spin shows it: `spec/check without-sealed_version`. |
| Mark an abandoned block as damaged. | Not built. Healing matches checksums, and that of the overwritten data is unknown. |
| Keep the end of every generation. | A shared disk has 50 generations a second. |

## Wrong guesses

- With one write, Spin found nothing without `linear_history_check`: the base is then empty, so the spare is complete and nothing merges.
- Merging a former spare's abandoned write seemed unsafe. Spin found no violation, because the target is then a replica with an abandoned
  write. The leader still avoids that merge, which would destroy the older content.
- `merge_has_fallback` failed once a takeover could precede a deferred merge: the bypassed survivor may have missed the takeover's view.
  It enters the generation when it is sealed, so the property now accepts a survivor at the base.
