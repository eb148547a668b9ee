# A guest with disks on two gateways ran with lost pages

**Found by** an independent test of the clients.

**Symptom.** As with [an old idle mark](idle-mark-hid-lost-pages.md), but the busy and the idle disk used different gateways on the
destination. The guest ran, and stored the wrong data of its last reads.

**Cause.** `GuestMarks` compared stop marks with idle marks only within one process.

**Fix.** Each kind of mark is now an advisory lock on one byte of the guest's memory file, which every gateway of that VM has open.
The locks last until QEMU exits.

**Cost.** One file descriptor for each connection. A valid paused VM with both kinds of marks is now refused on two gateways too
(`KnownBugPausedVmWithBothMarksIsRefused`). Its saved state looks exactly like the incomplete one.

A test of this fix found a regression: if both QEMUs use one memory file, with `x-ignore-shared`, the marks with which the VM once arrived
in the source count too, and can refuse a healthy migration (`KnownBugMarkOfAnotherQemuOnTheSameFileCounts`). The fix stays, because the source can resume.

**Test.** `GuestMarksTest.AnotherProcessSeesOnlyTheMarksOfTheSameMemoryFile`.

**Superseded.** [These VMs no longer migrate](../vhost-user-migration.md), which removed this case and its tests.
