# `disk import` and `disk export` ignored `--timeout`

**Found by.** An independent test of the operators' commands.

**Symptom.** Both waited without end at an unavailable segment.

**Cause.** `WaitForResult` ended only at a signal.

**Fix.** An explicit `--timeout` bounds the wait for each request, as it does for `disk scrub`. Without the option, a
long copy still outlasts an outage. Every other loop of the command line and the load generator was read, and one more ignored the option:
`server remove` repeated its request without end if the server was gone but no store confirmed that.

**Cost.** The script of W20 no longer applies: it needs an export with `--timeout 5` to wait for 10 s.

**Tests.** `test_import_and_export_end_at_an_unavailable_segment` and `test_removal_that_no_device_confirms_ends`.
