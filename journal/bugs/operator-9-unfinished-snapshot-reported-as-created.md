# operator-9: after `metadata recover`, an unfinished snapshot was reported as created

**Found by** an independent tester (a model) of the operator's tools. The fix of [W51](w51-repetition-applies-again.md) caused it; no release has it.

**Symptom.** The metadata was lost while a snapshot was pending. The repetition with its ID exited with 0, although only `recovered-1` existed.

**Cause.** The recovery renamed the snapshot and kept its key, so the leader took it for the finished one. For a group, one member with the key sufficed.

**Fix.** The renamed snapshot loses its key, and the repetition creates a new one. A group of which only some members have finished is refused.

**Cost.** None.

**Tests.** `SnapshotThatARecoveryFoundUnfinishedIsCreatedAgain` and `GroupWithAMissingSnapshotIsNotReportedAsCreated` in `RequestIdTest`.
