# A superseded rollback overwrote later writes

**Found by** an independent test, on real processes and without a server fault.

**Symptom.** `snapshot rollback` is suspended after it has reserved the disk. The operator repeats it, and a VM then attaches, writes
and detaches. The first command resumes and overwrites those writes, with no undo snapshot. It fails only at its last step.

**Cause.** The reservation kept other gateways from attaching. Once it had ended, nothing kept the first command from attaching like any gateway.

**Fix.** A restore's attachment says what it is, and is refused unless the reservation still names that command.

**Test.** `test_superseded_restore.py`.
