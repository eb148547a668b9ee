# A disk waited for a whole merge although its complete replica had returned

Found by an independent test of the core.

## How it showed

All nodes lose power during an outage, and the survivor starts 4 s after the others. Requests waited 28 s, until the absent
server had merged the spare's 600 MiB under the seal.

## Cause

The leader waited for a catch-up until its target answered or failed. The survivor's return only queued the next attempt.

## Fix

The leader stops waiting for a merge or salvage under a seal once a `current` replica that was down is no longer down. The next seal
finds it complete. The merging replica is left as after any interrupted merge.

## Cost

A survivor that fails again at once makes the merge start over. A merge that the leader relays through the owner is still awaited.

## Test

`RepairFaultTest.MergeUnderASealEndsWhenTheSurvivorReturns`.
