# A failed export or import with a new request ID exited with 0

**Found by** an independent tester (a model) of the commands. The fix of E23 caused it; no release has it.

**Symptom.** `disk export` to a missing directory, or `disk import` whose temporary disk was deleted, printed `{"already_applied": true}`.

**Cause.** The leader reports a command's own retry as a repetition too. `AdminCommand` then turned every `not_found` into a success, also `ENOENT`.

**Fix.** Only an error from `MakeMissingObjectError` is converted: the leader has reported that the command's disk, server or device is gone. So a
flatten that loses its disk while it copies fails. Import and export send their requests without the ID, because their temporary objects can be gone too.

**Cost.** None.

**Test.** `test_failed_export_reports_its_error_after_an_internal_retry` in `test_request_ids.py`.
