# 1.7: `disk import` accepted a truncated pipe

**Found by.** An audit of the limits; see `limits-audit.md`.

**Symptom.** A restore with `--raw` from a pipe that ended early exited with 0.

**Cause.** `--raw` skipped the comparison with the partition table, and the documented restore passed no size.

**Fix.** A pipe is compared with its partition table despite `--raw`, unless `--expected-size` is given. The
documented restore passes that option.

**Cost.** A piped image whose guest wrote a partition table larger than its disk needs `--expected-size`.

**Tests.** `test_raw_import_checks_a_pipe_against_its_partition_table` in `test_command_results.py`.

**What remains.** Without a partition table and without `--expected-size`, a truncated pipe is accepted. Every
prefix of such an image is a valid image, and a pipe does not carry its writer's exit code. Requiring the
option for every pipe would break documented commands.
`test_import_refuses_a_truncated_pipe_without_a_partition_table` is the expected failure.
