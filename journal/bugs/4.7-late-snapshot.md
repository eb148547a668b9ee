# 4.7: a `snapshot create` that had timed out took effect later

**Found by.** A review of the limits.

**Symptom.** The command failed while the gateway was paused. The snapshot appeared when the gateway resumed.

**Cause.** The pending snapshot stayed in the global state.

**Fix.** After a timeout the command sends `cancel_snapshot` with its idempotency key. The leader aborts the cut, or
reports that it is finished, and then the command succeeds. If no leader of this release answers, the error says that
the snapshot may still be created.

**Cost.** Such a command can end up to 5 s after its timeout.

**Tests.** `test_snapshot_that_timed_out_is_not_created_later`.

**Second fix.** An independent test of the fix found that the cancellation overtook a creation whose commit was stalled. It now commits an
empty command first: `SnapshotCancellationTest`.
