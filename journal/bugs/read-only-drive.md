# An only copy could not be read once its drive refused writes

**Found by** an independent review of devices, from the code.

**Symptom.** One server is down, and the drive of its peer turns read-only. Every read waits.

**Cause.** After one failed write, the block store failed reads too, and the server refused every request for a device that is down.

**Fix.** `BlockStore::Read` continues. A complete replica without another current one then serves reads and renews the owner's lease, also while its host's file system is full.
Its unfinished writes are never acknowledged, and the owner orders overlapping reads behind them, so this equals a commit that is still in progress.

An independent test found that the reads ended after one lease if there was a spare, which the leader left sealed. After a failed change, the leader now
unseals the others while the server of a current replica is connected. The reads also skip fair queueing, where they waited behind a retried write (`ReadsBesideALightDiskWaitForNoWrite`).

**Left.** A seal, a repair and `Open` still need a durable state, so a new owner, or a restart of the server or the spare, ends the reads
(`KnownBugReadOnlyDriveServesNoNewOwner`). The store's memory holds writes that may not be on the drive, and a new owner would take them for stored. The runbook
describes how to copy the drive.

**Cost.** Each retry of such a change, every 2 s, is one more Paxos command.

**Test.** `ReadOnlyDriveTest.OnlyCopyStaysReadable` failed before.
