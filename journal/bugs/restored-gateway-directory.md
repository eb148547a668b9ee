# A restored runtime directory made a stale replica current

**Found by** an independent test of the core. The fix of [W12](w12-owner-witness-is-lost.md) caused it.

**Symptom.** A gateway's `runtime_directory` is backed up. A server is bypassed, and a write follows. The survivor, the spare and the gateway
are killed, and the backup is restored in place, in the same boot. The bypassed server becomes current, and the write is reverted everywhere.

**Cause.** The watermarks of an exited instance counted as final, which makes them an upper bound. A restore in place keeps the inode of `instances`.

**Fix.** No restore can preserve a file's change time. `instances` records its own, to the second, and lists nothing if that differs. A tool
that restores only the changed files preserves their modification times, so an array is final only if its two times are equal.

A test of that fix restored the directory under a running gateway, which sent the mapped array as final at the detach.
It now sends a private copy (`RunningOwnerIgnoresARevertedFile`).

**Left.** An array that alone is overwritten by a plain copy, or a file system that is reverted to a snapshot in the same boot, leaves no
trace (`KnownBugArrayThatIsRevertedWithoutATraceIsFinal`). The default tmpfs has no snapshots. Trusting no file would make a segment wait
for its survivor after every restart of the gateway.

**Cost.** After a `chown` or `chmod` of `instances`, the next start waits for the read lease once.

**Tests.** `IgnoresAFileThatWasRestoredInPlace` and `ArrayThatIsRestoredWithItsModificationTimeIsOnlyALowerBound` failed before.

**Closed in 0.6.0.** See [the decision](../old-device-images.md).
