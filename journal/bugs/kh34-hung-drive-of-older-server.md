# KH34: during an upgrade, writes waited for the hung drives of the only second server

**Found by** the simulator, with random seeds at feature level 2.

**Symptom.** Of two storage servers, one runs 0.5.0, and its drives hang. Writes wait until a drive recovers or that server stops.

**Cause.** A gateway acknowledges a write with one copy only if no second server with a working device answers it. A server of 0.5.0 does not know
`check_devices`, so every answered ping counted.

**Fix.** The leader knows the devices' state from the server's heartbeats, and sets `has_only_failed_devices` in its `ServerReachability`.
The gateway trusts that for 100 ms. A later write is held, which requests the next report. Older nodes ignore the field, so it needs no feature level.

**Open.** While no leader answers the gateway, writes still wait. Trusting the last report would acknowledge one copy beside a drive that has recovered.

**Cost.** In this state, a write waits for one round trip to the leader, at most every 100 ms.

**Test.** `TwoServersDuringUpgradeTest.WriteBypassesAHungDrive` and `RecoveredDriveCountsWithoutALeader`. The expected failure is `KnownBugWriteWaitsForAHungDriveWithoutALeader`.
