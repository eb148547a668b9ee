# A command aborted when standard error was broken

**Found by.** An independent test of the operators' commands, as a lead.

**Symptom.** `disk export` died of `SIGABRT` if it could write to neither output stream.

**Cause.** `fmt::print` throws on a failed write, and the error message was printed outside the handler.

**Fix.** Errors are printed with `fputs`.

**Cost.** None.

**Tests.** `test_export_with_broken_output_streams_exits_with_1` in `test_command_results.py`.
