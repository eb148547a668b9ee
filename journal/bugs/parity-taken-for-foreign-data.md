# A store with an erased start looked like foreign data

**Found** after the fix of [H32](h32-damaged-log-block.md), which caused it. No release has it. Commit `b5d43b8` names no finder.

**Symptom.** A store whose first MiB was erased prevented its server's start.

**Cause.** `ClassifyDevice` took the parity blocks at the end of the device for data that is not a block store.

**Fix.** A copy of the superblock follows the parity blocks. It only identifies the device, which is then reported as damaged.

**Cost.** One block of the log's ring.

**Test.** The commit adds none. `test_damaged_file_is_unchanged_until_an_operator_erases_it` starts a server with such a device.
