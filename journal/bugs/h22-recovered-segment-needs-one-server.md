# H22: a recovered segment depended on one server

Found by an independent test of the operator's commands.

## How it showed

A recovery ran under load, and one storage server crashed before the metadata server started. Mirrored segments were
unavailable.

## Cause

A replica that lacked only writes in flight at the fence became `offline`. Its position alone does not distinguish it
from one that was just bypassed.

## Fix

A running server reports the config under which it serves. A replica stays `current` if the newest config says so, and
every replica that is ahead of it has reported a config. After a restart of those servers, or with a missing device, the
segment still waits.

## Cost

A larger inventory.

## Tests

`RecoveryEvidenceTest.ReplicaThatLacksOnlyAnUnacknowledgedWriteServesAlone`.
