# A recovery used a revoked storage server

Found by an independent test of the operator's commands.

## How it showed

`metadata recover` on an empty data directory surveyed and fenced a server whose credential was revoked.

## Cause

It applied only the revocations of the member's own data.

## Fix

It also applies those of each backup and inventory, and forgets the stores of revoked servers, which then count as
missing.

## Cost

None.

## Tests

`CommandDurabilityTest.RevokedStorageServerTakesNoPartInARecovery`.
