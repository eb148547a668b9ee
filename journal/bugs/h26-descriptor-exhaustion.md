# H26: a leader without file descriptors kept leading

**Found by** an independent test of deployments.

**Symptom.** A restarted gateway could not register, so its disks waited beside two healthy metadata servers.

**Cause.** The listener only retried `accept`, while the leader's existing Paxos connections kept it in office.

**Fix.** Twice a second the leader tests whether it can open a descriptor, and otherwise hands over as it does at SIGTERM. It does so at most
every 30 s, because all members may have the same limit.

**Cost.** If every member lacks descriptors, the leadership rotates once in that time.

**Test.** `test_leader_without_file_descriptors_hands_over`.

**Second fix.** An independent test of the fix found that two members without descriptors handed over only to each other, because `SelectSuccessor`
broke ties by the lowest address. It now takes the next address after the leader's own: `ElectionTest.RepeatedTransfersReachEveryMember`.
