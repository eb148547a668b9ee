# `disk scrub` exited with 1 directly after health `ok`

**Found by** two independent tests of the core.

**Symptom.** "6 not fully compared", in three of three runs with a device of 4 MB/s.

**Cause.** The events showed that reads had got that device bypassed as slow, between the check of the health and the scrub. Its earlier failures delayed its return. The
result was true, but the command gave up on a state that ends by itself.

**Fix.** After an incomplete pass, the command waits up to `--timeout` until all replicas are `current`, and scrubs again, also for blocks that an absent replica could not restore. The tests' `scrub_disk` no longer repeats it.

**Cost.** On a disk that stays degraded, the command fails 10 s later. A further pass reads the whole disk.

**Test.** `test_scrub_repeats_a_pass_that_missed_a_replica` failed before.
