# W60: a replica that a recovery had dropped became current

**Found by.** An independent tester (a model) of takeovers. [W26](w26-recovery-keeps-forked-replica.md) had named the case as not covered.

**Symptom.** `metadata recover` dropped the replica of a superseded history. Its server registered, rejoined the segment, and lost power. The replica was then current with old data, and health was `ok`.

**Cause.** The store deleted the replica at its first map update, but the leader added it to the segment before that was durable. The replica's later generation without a write looked like the segment's base.

**Fix.** The recovery itself has each fenced store delete such replicas, and writes the new state only once that is durable. No leader can thus meet one.
Nothing is lost if the command fails in between, because a replica is superseded only by a complete one that has all its writes.

**Rejected.** Marking the rejoining home as a new replica, which the store ignores for a replica that may be in a catch-up. Letting the leader wait for the deletion, which a change of leader would forget.

**Cost.** One more device commit. The recovery of a fork is refused, before it changes anything, if such a replica is on a server before 0.7.0.

**Test.** `MetadataForkTest.SupersededReplicaDoesNotReturnAfterAPowerLoss`.
