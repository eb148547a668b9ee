# H47: a drive that stalls during its open stays locked

**Found by** an independent tester (a model) of the block store.

**Symptom.** `server add-device` refused the recovered drive until its server restarted.

**Cause.** The abandoned open kept the device and its lock.

**Fix.** An abandoned open starts no further operation, and closes the device once its last one has ended.

**Cost.** None.

**Test.** `test_add_device_reopens_a_device_that_stalled_during_the_start`.
