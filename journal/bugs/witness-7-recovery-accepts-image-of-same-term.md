# witness-7: a recovery served a hot backup although a host refuted it

**Found by** an independent tester (a model) of the witnesses. It is a gap in the fix of [witness-5](witness-5-recovery-ignores-refuting-hosts.md).

**Symptom.** Every server was restored from images of the running cluster. The only host that had not rebooted started last, and the leader halted.
`metadata recover` then succeeded without `--accept-data-loss`, and a detached disk had old data, with health `ok`.

**Cause.** The images had the term of the lost change. Within a known term, the recovery compared epochs only after the restart of a store, and the restored members had readmitted every replica.

**Fix.** It also compares them if a device has left that term for a later one, since the device can then no longer receive the change. The same rule applies to a gateway's last update.

**Cost.** If the devices have followed restored metadata servers, the recovery needs `--accept-data-loss` even if the lost commands concerned no disk.

**Tests.** `HotBackupTest`.
