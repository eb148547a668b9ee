# W8: `server remove --device` discarded a block's only intact copy

**Found by.** An independent test of devices.

**Symptom.** `status` showed `blocks_unavailable`, the removal of the absent device succeeded, and the block
gave EIO after the device had returned.

**Cause.** `CheckHoldsNoOnlyCopy` tested only the health, which is `degraded` until the segment is
re-mirrored. `MayHoldLastCopy` exempted removed and replaced stores, so damage that the re-mirroring found
later was lost too.

**Fix.** The removal is refused while a segment of the device has such damage. The device is expelled, so that
the other blocks get their second copy. `MayHoldLastCopy` exempts no store: only `disk recover` gives up a
possible last copy.

**Cost.** A damaged block whose other copy was on a replaced device waits for `disk recover`, where it used to
fail with EIO at once.

**Tests.** `LossAcceptanceTest.RemovalOfADeviceWithTheOnlyIntactCopyOfABlockIsRefused` and
`RemovedDeviceRestoresABlockWhoseDamageIsFoundLater`.
`LastCopyTest.ExpelledCopyIsDroppedOnceItsDeviceIsReplaced` required the bug, and became
`CopyOfAReplacedDeviceIsDroppedOnceItsLossIsAccepted`.
