# Tests read a daemon's log before it was written

**Found** during development, when `test_damaged_file_is_unchanged_until_an_operator_erases_it` failed on a loaded machine.

**Cause.** A background thread writes the log, so a daemon can be ready before its earlier lines are in the file. The expected line was there afterwards.

**Fix.** Such tests use `LocalCluster.wait_for_log`, with the same text.
