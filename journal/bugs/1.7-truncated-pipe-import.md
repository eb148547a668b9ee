# 1.7: `disk import` accepted a truncated pipe

**Found by.** An audit of the limits; see `limits-audit.md`.

**Symptom.** An import from a pipe that ended early exited with 0, with `--raw` or without a partition table.

**Cause.** A pipe does not carry its writer's exit code, and every prefix of a raw image is a raw image. `--raw` skipped
the comparison with the partition table, and the documented restore passed no size.

**Fix.** A pipe must have exactly the size `--expected-size`, or else the size that its partition table gives. Without either,
it is refused at its first chunk. A first fix only compared the pipe with its partition table despite `--raw`, to keep
the commands of 0.4.0 working. It left images without a table, and data after the last partition, unprotected.

**Cost.** Scripts that pipe such images need `--expected-size`; the changelog has the step. Without that option, a pipe that
ends exactly at the size of its partition table is taken as complete.

**Tests.** `test_raw_import_checks_a_pipe_against_its_partition_table`,
`test_import_refuses_a_truncated_pipe_without_a_partition_table` and
`test_import_refuses_a_pipe_that_is_truncated_after_its_partitions`, in `test_command_results.py`.
