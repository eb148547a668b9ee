# A slow device with one bad sector delayed its server without limit

**Found by** an independent test of [the earlier fix](dying-device-blocks-start.md), from the code.

**Symptom.** Each operation of a device takes 3 s, and one read fails. Its server's other devices wait for the whole recovery.

**Cause.** `WaitForStore` counted no slow operation after the first error.

**Fix.** They always count. An error raises their limit from 40 s to 160 s, which suffices for 16 sectors that each fail after 7 s.

**Cost.** Beside other devices, a store whose repair takes longer is omitted until `device_timeout` is raised.

**Test.** `SlowRecoveryTest.SlowDeviceWithABadSectorIsOmitted` failed before.
