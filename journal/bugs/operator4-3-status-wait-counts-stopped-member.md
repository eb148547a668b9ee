# operator4-3: `status --wait` counted a metadata server that had just stopped

**Found by** an independent tester (a model) of the operator's tools. 0.6.0 has it too.

**Symptom.** For 0.3 s after a follower had stopped, `status --wait` succeeded. A script that reinstalled the members one by one without a pause lost the majority in about 1 of 300 steps.

**Cause.** The leader reports a follower's last reply until an election timeout has passed, and the command accepted its first sample.

**Fix.** The command confirms a healthy sample by a second one, 1.5 election timeouts later. Asking each member directly was rejected, because the command's host need not reach all of them.
A leader that has lengthened its timeout after repeated false elections reports the last reply for longer than that.

**Cost.** `status --wait` takes 0.5 s longer.

**Test.** `test_status_wait_counts_no_member_that_has_just_stopped`, which fails without the fix.

The same tester saw `metadata-server backup --overwrite` replace a FIFO by a regular file, and take `-` as a file name. Both are refused now (`test_metadata_backup_replaces_no_special_file`).
