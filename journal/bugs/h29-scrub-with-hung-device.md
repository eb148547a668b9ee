# H29: `disk scrub` never ended while a device hung

**Found by.** An independent test of devices.

**Symptom.** The command ran on although the device was down and `--timeout` had passed.

**Cause.** The leader took every timeout of a step for a device that is busy with repair, and the command
applied `--timeout` only to single requests.

**Fix.** The leader skips stores that are down, which fails the scrub. An explicit `--timeout` bounds the time
without progress.

**Cost.** None.

**Tests.** `AdminCompletionTest.ScrubSkipsAHungDevice`.
