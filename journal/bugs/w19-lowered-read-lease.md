# W19: a lowered `read_lease` allowed a stale read

**Found by.** A review of the design, as a documented limit. An independent test of replication
reproduced it.

**Symptom.** A new leader with a shorter lease finished a takeover while the partitioned owner still read
under the longer one.

**Cause.** The sealer waited for the lease of the leader's own configuration.

**Fix.** The global state records the longest lease in use. A leader raises it before it answers a gateway's
registration, and takeovers wait for it. The leader lowers it once every owner has registered with it, every
earlier owner is fenced, and the longer lease has passed.

**Cost.** A shorter lease takes effect later. The record needs feature level 2, so do not lower the setting
during the upgrade to it.

**Tests.** `LoweredReadLeaseTest` in `new_leader_test.cc`.
