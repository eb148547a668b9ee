# A delayed attempt of a command took effect after its retry

Found in unreleased work, and reproduced in the simulator.

## How it showed

A client abandoned a silent connection and retried. When the first attempt arrived, it deleted a disk although the retry
had been refused, or created a deleted snapshot again.

## Cause

Only a successful command leaves its idempotency key in the state, and a snapshot's key leaves with the snapshot.

## Fix

The leader pings the client before it runs a change, and needs the answer sooner than a client gives up on a silent
connection. Unlike a list of recent refusals in the leader's memory, that also holds across a change of leader.

A client that is still retrying `snapshot create` can create the snapshot again if another command deletes it meanwhile.

## Cost

One round trip for each changing command.

## Tests

`DelayedCommandTest`.
