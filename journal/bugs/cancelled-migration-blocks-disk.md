# After a cancelled migration, one stuck request blocked the whole disk

**Found by** two independent tests of the gateway.

**Symptom.** A request of the owner waited for an unavailable segment. A second gateway asked for the `--shared` disk, and was detached.
The owner answered no request for the other segments.

**Cause.** The detach leaves `release_requested` set, and an owner admits nothing until it is idle and has released the disk.

**Fix.** An owner that is the disk's only gateway, with the attachment under which it got the disk, admits requests while one is older than 0.5 s.
It releases and regains the disk afterwards. Clearing the flag was rejected: it would change the meaning of logged commands, and could
cross a release in flight. Releasing at once was rejected because a new generation during an outage can make a segment wait for its survivor.

**Cost.** Requests wait for up to 1.5 s after the detach. While both gateways stay attached, the stuck request still blocks both
(`KnownBugReachableBlockWaitsForTheReleaseOfASharedDisk`).

**Test.** `OverlapTest.DetachOfTheWaitingGatewayLetsTheOwnerServeReachableBlocks`.
