# W24: `disk scrub` succeeded without checking a replica

**Found by.** A review of the design. An independent test of devices reproduced it.

**Symptom.** With the server of a damaged replica stopped, the command printed a note and exited with 0.

**Cause.** `ScrubDisk` did not count skipped or partly compared replicas as a failure.

**Fix.** They are an error.

**Cost.** A script that scrubs a degraded disk now gets exit code 1.

**Tests.** `test_scrub_fails_if_a_replica_is_unreachable` in `test_command_results.py`. The last line of
`test_requested_scrub_repairs_bit_rot` required exit code 0, and now requires 1.
