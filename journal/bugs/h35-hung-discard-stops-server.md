# H35: a drive that hangs in a discard stops its server's other devices (open)

**Found by** an independent tester (a model) of the block store.

**Symptom.** The healthy devices of that thread stop serving.

**Cause.** `UringDevice::GetSize` calls `lseek` on the event loop, and the discard holds the inode's lock.

**Tried.** No fix yet.

**Test.** The expected failure `test_hung_discard_stops_no_other_device`. It needs loop devices and Linux 6.15.
