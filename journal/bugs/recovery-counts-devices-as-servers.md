# A recovery counted each unknown device as a lost server

**Found by.** An independent test of the fix for 1.6, and simulator seed 31022159 at `4fac9ad`.

**Symptom.** Without a backup, the loss of one server with two devices left over half of the segments waiting for `disk
recover`. In the seed, the backup listed devices that had been replaced and emptied since, with the same effect.

**Cause.** Stores knew only the highest device number. A missing device could be on any server, and could hold data.

**Fix.** Each store keeps a `StoreDirectory`: the server of every device, or that it was removed. It is in the removal
table, because the 2 KiB of properties are nearly used up. The directory only lowers the count of missing servers, and
never to 0, so the command still needs `--accept-data-loss` and deletes nothing on its evidence. It is ignored if a
store contradicts the state.

**Cost.** One block on each device, and up to two bytes for each device in one map update after a change of membership.
Stores of 0.4.0 keep no directory, but one upgraded store suffices.

**Tests.** `MultipleDeviceRecoveryTest` and `TwoServerEvidenceTest.DeviceThatWasReplacedAfterTheBackupHoldsNoWrites`.

**Second fix.** In seed 42007972 at `fde54f7`, replaced devices were empty but not yet forgotten. The directory now omits a
replaced device as soon as it is empty: `DeviceThatWasJustEmptiedHoldsNoWrites`.
