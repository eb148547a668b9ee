# operator-3: a removed device that returned with missing writes was erased

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a wrong `server trust` of an old image, its peer's device was removed, and later returned. Its later writes were deleted, and `writes_missing` was not reported.

**Cause.** `GlobalState::RemoveStore` dropped the generation ends with which the device would have compared its replicas.

**Fix.** From feature level 4, the state keeps them under the UUID of a device that may return, and gives them to its new record. Those of deleted disks are dropped at the next removal.

**Cost.** About 20 bytes of global state for each replica that was offline at the end of a generation, on a removed device that never returns.

**Test.** `RemovedDeviceConflictTest`.
