# store-6: `disk recover` refused, or recovered only a part, while `status` asked for it

**Found by** an independent tester (a model) of the block store. 0.6.0 has it too.

**Symptom.** A replica has lost leaves, and the other copy's server is dead. `status` reported `blocks_unavailable`, and advised `disk recover`. That answered "has a usable copy of every segment" until
a segment was re-mirrored. Its first success covered only the re-mirrored segments, and reads of the others waited until it was repeated. No read was wrong.

**Cause.** The command selected the unavailable segments, but a segment with too few copies is degraded, whatever its damage.

**Fix.** `DiskRecoverer::NeedsRecovery` also selects a segment whose damaged blocks wait for a device that is down. The command expels that device as before, and succeeds only when no such segment is left.
Reporting those segments as unavailable was rejected: it would hide their single copy from `status`, and cancel the disk's snapshots.

**Cost.** The offline replica is still dropped only after the re-mirroring. The command [waits for that](operator5-2-recovery-ends-during-remirroring.md). If no server can take the segment, it fails and says so.
So it does if the re-mirroring finds damage in further segments, which only a repetition gives up. An independent tester (a model) of the fix found that this error blamed a failed server.

**Tests.** `LastCopyTest.RecoveryGivesUpAnOfflineCopyBeforeItsExpulsion`, which fails without the fix, and the three tests after it.
