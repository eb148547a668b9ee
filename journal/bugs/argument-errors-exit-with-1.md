# Some mistakes in the arguments exited with 1

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** An invalid name, an odd `--slots` or a short `--interval` gave the exit code 1 instead of 2. Errors of two lines were reported too, without an example.

**Cause.** Only the errors of the parser gave 2, and not those of a command's own checks or of the leader.

**Fix.** Those use `MakeUsageError`. A wrong input file still gives 1. No error of two lines was found.

**Cost.** Scripts see 2 instead of 1 for these mistakes.

**Test.** `test_argument_errors.py`.
