# The larger of two servers keeps its own limit until its next heartbeat (open)

**Found by** simulator seed 11015813 at `3c68cbcc`.

**Symptom.** A full cluster has servers of 8 and 16 MiB. In each of two outages of the smaller one, the larger accepts about 110 new blocks, and it ends at 115% of the usable capacity.
The last ones are a flatten's fills, whose gateway is killed. The smaller server returns and cannot copy them, so the takeover meets the [known wait](w61-adopted-write-has-one-copy.md) for a full second server.

**Cause.** While both servers are up, each device's limit is 90% of its own capacity, and the smaller server's limit protects the usable capacity.
The [lower limit for a server that is up alone](larger-server-outgrows-its-peer.md) arrives in the answer to its next heartbeat, up to 0.5 s later, but the bypass takes milliseconds.
Each outage can therefore add 0.5 s of writes. The sync stops only once they total 9% of the smaller server, which takes small devices or many outages.

**Considered,** and not built.

| design | problem |
|---|---|
| Each of two servers always has the limit of one that is up alone. | The devices of a replacement register one at a time, so the usable capacity starts too low, and writes could get a wrong `ENOSPC`. A larger server with several devices would also need the leader before any device is full. |
| The leader sends new limits when a server goes down. | They race with the bypass, and gateways keep the allowances that they have. |

**Test.** The expected failure `FullUnequalServersTest.KnownBugNewDataIsAdmittedUntilTheNextHeartbeat`. `NewDataIsRefusedAfterTheNextHeartbeat` passes with a delay of 1 s.
