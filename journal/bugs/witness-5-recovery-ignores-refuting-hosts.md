# witness-5: a cold backup was served although a metadata host refuted it

**Found by** an independent tester (a model) of the witnesses. It is a variant of [W67](w67-refuted-stores-prove-old-state.md).

**Symptom.** Every server was restored from a cold backup, and the storage hosts had rebooted. `status` advised `metadata recover`, which succeeded without `--accept-data-loss`
or a warning. A detached disk then had old data. If only one of three metadata hosts had not rebooted, the majority outvoted it, and served old data without any recovery.

**Cause.** A metadata host knew only that its own member was an old image. That is harmless if the peers or the devices are intact, so no rule could act on it.

**Fix.** The host also remembers the epoch and term of the last proven change to a disk or segment (`ChangeWitness`). That position can be compared with any state or device.

- It is never replaced while the member's state lacks it. Members send it to each other, and adopt one that their state lacks, so the recovery may run on any of them.
- A leader whose history lacks it halts, as it does for a storage server. That includes a member with an empty data directory.
- `metadata recover` needs `--accept-data-loss` if no device, backup or state has the term of that change or of a gateway's last update. After the restart of a
  storage server, one of them must also have the change itself. A leader now sends each new term to every device, which records it at once.

**Rejected.** Comparing epochs alone: the restored servers issue the lost epochs again. Comparing the epoch of a gateway's update within a known term: it can belong to a command that concerns no device.

**Cost.** A third segment of host memory, a scan of the store records for each command, and a commit on each device for each term. A recovery also asks for `--accept-data-loss` if the metadata servers
changed a disk, or began a term, while the storage servers were unreachable, and then lost all their data. Nothing is lost then.

**What remains.** A leader whose members have all voted only refuses a gateway that knows of later changes, since one compromised gateway could otherwise halt the cluster.

**Tests.** The last four cases of `ColdBackupTest`, and `TermWithoutAChangeToADiskIsNoSignOfOldImages`.
