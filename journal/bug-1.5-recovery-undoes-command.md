# 1.5: a recovery undid an acknowledged command

Found by a reviewer (a model) among the limits in the documents.

## How it showed

A disk that was created just before all metadata was lost did not exist afterwards. A revocation was undone if the
storage servers restarted before the next backup.

## Cause

Commands succeeded before any store had them, and stores kept revocations only in memory.

## Fix

The confirmation of W22 comes from a store of the changed disk, after its commit. Stores keep the revoked serials in a
table, and load them at their start, so a restarted storage server also refuses those credentials without a leader.

A change still succeeds while no store of its disk is connected, because `disk detach` and `disk recover` are needed
exactly then. It is protected by the next backup. Idempotency keys are not stored, so a command that retries across a
recovery can still report an error after taking effect.

## Cost

As for W22, and one block on each device after the first revocation. 0.4.0 ignores that table.

## Tests

`CommandDurabilityTest`, and `AuthorizationTest.RestartedStorageServerKnowsARevocationWithoutALeader`.
