# H57: a change of owner waited for an offline replica's slow device

**Found by** an independent tester (a model) of overload.

**Symptom.** Each change took up to 3 s, although the current replicas were fast.

**Cause.** Every change of generation sealed the offline replicas too, and their reports wait for the device.

**Fix.** If a member that has not restarted is the witness, and a member is complete, offline replicas are not sealed. They are still sealed if the only
sealed member has a tail, which they may have too, if they are listed as returned, or if [no member can copy the tail](adoption-1-offline-home-is-not-sealed.md).

**Cost.** An offline replica that has missed no write rejoins by an empty delta sync, instead of becoming `current` with the change of owner.

**Test.** `SlowOfflineReplicaTest.ChangeOfOwnerDoesNotWaitForItsDevice`, which was an expected failure.
