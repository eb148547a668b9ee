# E1: a new leader skipped the guards of revocation, drain and removal

**Found by.** Independent tests of the leader and of the operators' commands.

**Symptom.** Right after an election, the credential of an only copy was revoked without `--force`, and a
drain that did not fit began. `server remove --device` accepted an only copy in the same way. Under a stable
leader, two concurrent drains were accepted, and one beside a dead server.

**Cause.** The guards read sessions, usage and liveness from the memory of the leader, and took a missing fact
as harmless. The drain check also held no lock, and counted stores that were down.

**Fix.** These commands wait until the leader has a heartbeat or a verdict for every store. A paused server
gets its verdict without ever showing its serial, so a revocation also carries the names in its storage
credentials. Drains hold the placement lock, and count only stores that are up.

**Cost.** The commands wait after an election, for up to 15 s if a running server cannot reach the leader.
Revoking an unused credential of a server that is down with an only copy needs `--force`. A drain can be
refused until a stopped server is back.

**Tests.** The drain, credential and device cases of `NewLeaderTest`, and `drain_guard_test.cc`.
