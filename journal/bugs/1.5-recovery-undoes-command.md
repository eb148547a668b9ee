# 1.5: a recovery undid an acknowledged command

Found by a review among the limits in the documents.

## How it showed

A disk that was created just before all metadata was lost did not exist afterwards. A revocation was undone if the
storage servers restarted before the next backup.

## Cause

Commands succeeded before any store had them, and stores kept revocations only in memory.

## Fix

The confirmation of W22 comes from a store of the changed disk, after its commit. Stores keep the revoked serials in a
table, and load them at their start, so a restarted storage server also refuses those credentials without a leader.

The first fix let a change succeed while no store of its disk was connected, and left it to the next backup. A recovery
then undid a resize. Such a command now waits for a backup, which the leader writes at once. So do drains, removals, and
revocations below feature level 2. Without any storage server, a command takes effect but is not acknowledged. A store
also confirmed a record that it had failed to write; it now refuses, which has no test. For retries across a recovery, see [KL10](kl10-command-fails-after-taking-effect.md).

## Cost

As for W22, and one block on each device after the first revocation. 0.4.0 ignores that table.
The leader serializes the state once for each of those rare commands.

## Tests

`CommandDurabilityTest`, and `AuthorizationTest.RestartedStorageServerKnowsARevocationWithoutALeader`.
