# witness-9b: a recovery consults only the memory of its own host (open)

**Found by** an independent tester (a model) of the witnesses. It is a gap in the fix of [witness-5](witness-5-recovery-ignores-refuting-hosts.md); 0.6.0 also serves old data.

**Symptom.** The storage servers return from a cold backup, and the metadata is lost. Only the machine of one metadata server has not rebooted.
`metadata recover` on another machine succeeds without a warning, and a detached disk has old data.

**Cause.** Members send each other their `ChangeWitness` only while they run, and the procedure stops them. Afterwards, the position precedes a recovery, which counts as having decided on it.

**Fix.** None has been tried. The recovered state would have to keep the history that it was built from, so that a member that starts later can refute it.
The procedure now prefers a machine that has not rebooted, where the recovery is refused.

**Test.** The expected failure `ColdBackupTest.KnownBugRecoveryIgnoresTheHostOfAStoppedMember`.
