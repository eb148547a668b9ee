# Seed 11007563: leaders with short terms write no backup (open)

**Found by** the simulator.

**Symptom.** A device returned from an old image at 32 s, and was repaired. The metadata was lost at 72 s. `metadata recover` reported that the device "has older data than it acknowledged". With `--accept-data-loss`,
16 of 30 segments waited for `disk recover`, although every server ran and nothing was lost.

**Cause.** A recovery counts a device as missing if its rollback is newer than the backup, so the leader should renew the backup within 10 s of a rollback. But `BackupWriter` first checks 10 s after
the start of its term. The rollback came 6 s before the end of one term, after its last check, and the next five terms lasted 9.9, 2.9, 1.7, 7.3 and 8.2 s. So the backup was older than the rollback.
The wait that follows is the known one of a recovery without some devices (`KnownBugIntactSegmentsWaitForTheDiskRecovery`).

**Why it is open.** Two small changes were considered, and neither is clearly safe:

- A backup at the registration of the device would regularly record the rollback before a seal has recorded which acknowledged writes are missing. A recovery from that backup might then not warn.
- An earlier first check lets a leader with an old, unproven state replace newer backups sooner, and serializes the state in every term of an election storm.

A fix needs the new leader to learn the epoch of the stored backups, which the stores do not report.

**Tests.** The expected failure `BackupAfterRollbackTest.KnownBugShortTermsLeaveTheRollbackOutOfTheBackup`, and its control `RecoveryAcceptsTheRepairedDevice`.
