# W58: a zeroing that was repeated after a gateway crash had one copy

**Found by** an independent tester (a model) of takeovers.

**Symptom.** A zeroing reaches only server A. Every process is killed, and all but server B start again. The client repeats the
zeroing, which is acknowledged. After the loss of A and the return of B, reads wait; after `disk recover` the block has its old data.

**Cause.** Two mistakes met.

- The takeover bypassed B and added a spare in one config, and called that spare covering. The check for an interrupted owner
  ran only if the *old* config was covered, and only after a restart, so a release of a shared disk passed it too.
- The gateway skips the trim of a hole beside a covering spare. The hole was the unacknowledged zeroing, which only A had.

**Fix.** Each side is now safe alone, so that a cluster is safe with a leader or a gateway of 0.6.0.

- The leader no longer asks how the owner ended. A spare without a completed write keeps its cover only if the owner had confirmed
  the bypass and left no unacknowledged write. `has_owner_restarted` is gone.
- The gateway skips a trim only beside current replicas on two servers, or beside a spare from a planned bypass with no seal since.
  Every change of owner is a seal, so the hole then stems from this owner or from a time with two equal replicas.

**Rejected.** Never skipping a trim beside a spare: `fstrim` of a thin disk would fill the spare's metadata with tombstones in every outage.

**Cost.** After a change of owner or another seal during an outage, a spare stores a tombstone for each trim of a hole. An orderly
change of owner within about 2 s of a bypass lets spares without a write copy after 60 s.

**Tests.** `RepeatedTrimTest`.
