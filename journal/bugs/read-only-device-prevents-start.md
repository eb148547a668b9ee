# A read-only device prevented the start of its server

**Found by** an independent review of the operators' tools, from reading.

**Symptom.** One write-protected device kept all devices of its server offline.

**Cause.** `EACCES` and `EPERM` always counted as mistakes in the configuration. `EROFS` did not.

**Fix.** A device that opens for reading but not for writing is left out and reported. One that denies reading still prevents the start.

**Cost.** None.

**Test.** `test_server_starts_without_a_device_that_it_can_only_read`, with a file. No write-protected drive was tried.
