# adoption-4: a server that returned without a drive stayed bypassed as slow

**Found by** an independent tester (a model) of takeovers. It was a regression of the fix of [KH29](kh29-congested-server-returns-untested.md).

**Symptom.** A server lost power, and started without its first drive. Its healthy devices stayed offline, and were re-mirrored.

**Cause.** `StragglerPolicy::WaitForRecovery` took the state and the address of the server from its first store, which stayed down.

**Fix.** It takes them from any store that is not down.

**Cost.** None.

**Test.** `SlowServerWithMissingDriveTest.ReturnsWithItsOtherDrive`.
