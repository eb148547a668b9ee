# 4.6: an idle device that hung was not reported

**Found by** the model that wrote the first test of `device_down`.

**Symptom.** `status` showed no problem until the device got a request, at the latest from the scrub.

**Cause.** A hang is found by the age of an operation, and an idle device had none.

**Fix.** Each store in use saves its properties every 5 s, so a hang shows within 7 s.

**Cost.** One small commit for each device every 5 s.

**Test.** `IdleProblemTest.HungDeviceIsReported`.
