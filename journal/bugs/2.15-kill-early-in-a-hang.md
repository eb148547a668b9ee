# 2.15: a kill in the first 1.5 s of a hang left the healthy devices locked

**Found by** the model that built the [descriptor closer](../hung-devices.md), which recorded it as a limit.

**Symptom.** The killed process waits for the hung device, and keeps its ports and the locks of its other devices.

**Cause.** `petal-closer` started only once an operation had taken 1 s.

**Fix.** It starts before the devices are opened.

**Cost.** Each storage server has a sleeping child. After a kill, the sockets close when that child has woken.

**Test.** `test_kill_right_after_a_hang_unlocks_the_other_device` fails with 0.4.0.
