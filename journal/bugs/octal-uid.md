# `--uid 070002` admitted another user

**Found by** an independent tester (a model) of release 0.6.0.

**Symptom.** The socket was opened to uid 28674.

**Cause.** CLI11 parses an integer with a leading zero as octal.

**Fix.** The command line removes leading zeros from the value of every integer option.

**Cost.** None.

**Test.** `test_uid_with_a_leading_zero_is_decimal`.
