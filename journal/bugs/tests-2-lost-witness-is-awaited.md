# tests-2: a witness that never returns is awaited (open)

**Found by** an audit (by a model) of the simulator's operator, which ran `server trust` in both cases.

| trigger | effect | expected failure |
|---|---|---|
| A storage server is expelled and re-mirrored, but not removed. The site, with a sole metadata server, then loses power. | Commands and gateways wait for that server, or for `server trust`. | `ExpelledWitnessTest.KnownBugSoleMetadataServerAwaitsAnExpelledServer` |
| A rollback is killed while one of two servers is down, and the other then reboots. | The disk waits for `server trust`, and `status` names the command's gateway. | `KilledRollbackTest.KnownBugRebootedSurvivorAwaitsTheKilledCommand` |

**Cause.** The rebooted node could be an old image, and the missing node could be the only one that knows of later changes.

**Why it is open.** Serving could return old data. The leader cannot tell a killed command from a partitioned one, which is still a witness, so `status` keeps naming it.

**Tests.** The other tests of both suites serve without `server trust`: after `server remove` of the expelled server, and after a killed rollback with
a power loss of the site or a restart of all processes. The seeds now remove lost servers before such a power loss, and allow no trust after it.
