# A slow server was bypassed although a gateway could not reach the next one

**Found by.** The simulator, at seed 31002970 of `606303d`.

**Symptom.** Of three servers, one was excluded as unreachable for a gateway, and another as slow. A write was
acknowledged with one copy. In the opposite order, writes waited.

**Cause.** `HasTwoServersWithout` counted, for a slow exclusion, a server that a gateway had reported as
unreachable.

**Fix.** A slow exclusion needs two other servers that every gateway reaches.

**Cost.** With few servers, a slow one stays in use during such a partition.

**Tests.** `CombinedExclusionTest`, which has the second order.
