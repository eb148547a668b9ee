# H47: a drive that stalls during its open stays locked (open)

**Found by** an independent tester (a model) of the block store.

**Symptom.** `server add-device` refuses the recovered drive until its server restarts.

**Cause.** The abandoned open keeps the device and its lock.

**Tried.** No fix yet.

**Test.** The expected failure `test_add_device_reopens_a_device_that_stalled_during_the_start`.
