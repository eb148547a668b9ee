# E9: import and export under `timeout` left their temporary object

**Found by.** An independent test of the operators' commands.

**Symptom.** `timeout` signals the command and then its process group, and the second signal killed it before
the cleanup.

**Cause.** `CatchInterruptions` used `SA_RESETHAND`. It also ignored each signal for a moment while it tested
its disposition.

**Fix.** The handler stays installed, and the disposition is only read.

**Cost.** A second Ctrl-C no longer skips the cleanup, which `--timeout` bounds.

**Tests.** `test_import_cleans_up_after_repeated_signals` in `test_command_results.py`.
