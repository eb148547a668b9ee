# H35: a drive that hangs in a discard stops its server's other devices

**Found by** an independent tester (a model) of the block store.

**Symptom.** The healthy devices of that thread stopped serving.

**Cause.** `UringDevice::GetSize` called `lseek` on the event loop. From Linux 6.15 on, a discard holds the inode lock that it takes.

**Fix.** These calls of a running server's event loop could wait for a device:

| call | now |
|---|---|
| `lseek` for the size | `BLKGETSIZE64`, or `statx` with `AT_STATX_DONT_SYNC`; both return the size in memory |
| `open`, `flock`, `fstatfs`, `lseek` and `stat` of a device that is being opened | on another thread, with a timeout |
| `realpath` of every device in `server add-device` | on another thread |
| the destructor of a retired device, during a discard, a move or a read of the metadata scrub | it is closed once `Device::HasPendingOperation` is false |
| `flock` and `close` of an idle device, which wait on a hung FUSE or network file system | on another thread; the next open waits for the lock, as it does after a killed process |

Only a server with a `rate_limit`, which is for experiments, still makes such a call on its event loop: it reads the file `DEVICE.slowdown`.

**Cost.** For a file that is not on ext4, XFS or tmpfs, a kernel worker runs `statx` once a second. Without that, a file that its file server had enlarged was
never noticed, as an independent tester (a model) of this fix found. The project has no test of that case, which needs a FUSE server.

**Tests.** `UringDeviceTest.DestructionDoesNotWaitForClose`, and `test_hung_discard_stops_no_other_device`. The latter needs loop devices, and shows the defect from Linux 6.15 on.
