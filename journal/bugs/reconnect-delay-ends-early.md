# A gateway outage of 594 s failed a guest's requests

**Found by** an independent tester (a model) of release 0.6.0.

**Symptom.** The VM paused, although the printed options were to cover 600 s.

**Cause.** QEMU tries to connect every 16 s. Its last attempt within `reconnect-delay=600` is after 591 s.

**Fix.** The printed options and the Nova driver use 630 s.

**Cost.** A VM whose disk is detached pauses 30 s later. Existing VM definitions keep their value.

**Test.** `test_reconnect_delay_includes_an_attempt_after_an_outage_of_600_seconds`. It computes QEMU's attempts instead of waiting for ten minutes.
