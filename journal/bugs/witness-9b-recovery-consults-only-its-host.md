# witness-9b: a recovery consults only the memory of its own host (partly open)

**Found by** an independent tester (a model) of the witnesses. It is a gap in the fix of [witness-5](witness-5-recovery-ignores-refuting-hosts.md); 0.6.0 also serves old data.

**Symptom.** The storage servers return from a cold backup, and the metadata is lost. Only the machine of one metadata server has not rebooted.
`metadata recover` on another machine succeeds without a warning, and a detached disk has old data.

**Cause.** Members send each other their `ChangeWitness` only while they run, and the procedure stops them. Afterwards, the position precedes a recovery, which counts as having decided on it.

**Fix.** The recovered state keeps the terms that the devices and the backup have shown, unless the operator has accepted data loss. Each host applies the recovery's own check to them when its member joins.
If that fails, the leader halts, and the next recovery needs the latest devices or `--accept-data-loss`. A position that is older than every known term refutes nothing.

**What remains.** The disks serve until that member starts, as beside any witness that is down. No process answers for its host, so the running nodes have the same data as after a power loss that has destroyed that machine.
Waiting for every member would stop each recovery after the loss of a machine, which is its usual cause.
The procedure therefore prefers a machine that has not rebooted, and starts the other members at once.

**Cost.** About 20 bytes of global state for each known term, for up to four recoveries. A refusal that [witness-11](witness-11-stopped-servers-count-as-old-images.md) leaves needless can now also halt a recovered leader.

**Tests.** `StoppedHostTest`, with the expected failure `KnownBugRecoveredStateServesUntilTheMemberStarts`.
