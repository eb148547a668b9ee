# W67: refuted stores proved an old global state

**Found by.** An independent tester (a model) of the witnesses.

**Symptom.** Every server was restored from a cold backup, and no host rebooted. Each host's memory refuted its server, yet health was `ok`, and a detached disk had old data.

**Cause.** "Every store has registered" proved the state, whatever was known of those stores and of the members. The old state said that
the disk had had no owner since its last write, so its rolled-back replicas looked complete.

**Fix.**

- A store that returns with older data while the state is unproven counts as missing.
- Stores prove nothing while a gateway contradicts the state, or while the hosts of a majority of the members refute those.
- Host memory keeps the epoch and term of each store's last map update. A rolled-back store reports them, and a leader whose history lacks them halts.
  This covers members on rebooted machines, which prove each other.

**Rejected.** Letting every detached disk wait whose replicas are all rolled back. With an intact state those replicas are provably complete, and only the host's epoch tells the two cases apart.

[witness-5](witness-5-recovery-ignores-refuting-hosts.md) covers a backup whose storage hosts have rebooted.

**Cost.** After a reboot of a metadata server beside a dead one, or of a sole one, a rolled-back device makes commands wait for the dead member or for `server trust`.
A sole metadata server that is restored on a running machine needs `metadata recover`. A gateway that knows of a lost history delays the proof until it is stopped.
The registration has one new field, which only the leader reads, so it needs no feature level.

**Tests.** `ColdBackupTest` and `RefutedStoreTest`. `RolledBackStoreThatHadAForwardedViewIsNoWitness` shows that a host testifies only if its last update is the latest epoch that the store has seen. `KnownBugRolledBackDeviceDelaysTheProof` shows the wait.

**A regression of this fix.** An independent tester (a model) moved the metadata servers to other machines and back, with their latest data.
Host memory held only a checksum, so newer data also counted as an old image, and the cluster demanded a recovery. A second segment of host memory now holds the
member's identity and its boot and vote counts. Storage with a later boot counts as after a reboot. The first segment keeps its layout, so that an upgrade is no reboot.
So does storage of a new identity that has never booted, as after a `metadata recover` in another IPC namespace; the host still refutes it if it lacks a change to a disk.
The tests are `MembersThatReturnWithTheirLatestDataAreNoOldImages` and `RecoveryWithoutTheHostMemoryIsNoOldImage`.
