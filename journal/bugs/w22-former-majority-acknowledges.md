# W22: a former majority acknowledged commands

Found by an independent test of the operator's commands.

## How it showed

Two members returned with their old data after a recovery on the third. Snapshots that they acknowledged did not exist.

## Cause

They learned of the recovery only when a storage server registered.

## Fix

`ConfirmAdminRequest` withholds the success of a change until a registered store has answered. A fenced store registers
with no former majority. Without any store, every member must be reachable, because a recovery takes over one member's
address.

## Cost

One round trip and one device commit for each such command. With no storage server and a metadata server down, the
command times out although it took effect.

## Tests

`CommandDurabilityTest.FormerMajorityAcknowledgesNoCommand`.
