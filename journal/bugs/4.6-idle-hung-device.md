# 4.6: an idle device that hung was not reported

**Found by** the model that wrote the first test of `device_down`.

**Symptom.** `status` showed no problem until the device got a request, at the latest from the scrub.

**Cause.** A hang is found by the age of an operation, and an idle device had none.

**Fix.** An idle store reads a commit block every 5 s, so a hang shows within 7 s. A device on which only writes hang is
still found at its next write.

The first fix committed every 5 s instead. An independent test showed that this took sparse devices on a full file
system offline, which stopped a client that only read.

**Cost.** One read for each device every 5 s.

**Tests.** `IdleProblemTest.HungDeviceIsReported` and `FullHostFileSystemsStopNoRead`.
