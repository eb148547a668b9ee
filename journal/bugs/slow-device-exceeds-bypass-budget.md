# A slow device stays in use after four recent bypasses (open)

**Found by** simulator seed 11019779 at `3c68cbcc`.

**Symptom.** One drive of six servers takes up to 400 ms for each operation, and nothing else fails. A write of a `--shared` disk waits for over 6 s.

**Cause.** The leader limits the rate of bypasses of slow servers and devices, with four tokens and a new one every 30 s. A bypass keeps its token although the device was really slow,
and the seed's earlier episodes had used all of them. Without a token, a device is bypassed only once four consecutive series of tests have found it late, and each series needs a gateway's report.
Each change of owner meanwhile seals the slow device, and waits for it: 1.6 s and 4.0 s in that seed. With the limit disabled, the device is bypassed after the first series, and the next change takes under 1 ms.

**Considered,** and not built. One series already has four tests, so it could count as conclusive. That removes the limit for devices, which bounds the [false alarms](../failover-trace.md#is-the-rule-for-slow-servers-too-eager) of overloaded hosts.
It needs measurements on such hosts first.

**What ends it.** The fourth series bypasses the device.

**Test.** The expected failure `BypassBudgetTest.KnownBugSlowDeviceStaysInUseAfterFourBypasses`, whose write takes 7 s. In `LastTokenBypassesTheSlowDevice`, after three bypasses, it takes under 1 s.
