# T6: a storage server under ASan could hang at its exit

**Found by** a run of the tests on a loaded machine.

**Symptom.** After `cluster down`, the process stayed in a tracing stop. LeakSanitizer's tracer waited for a thread that was still asleep.

**Cause.** `StopNodes` sent SIGINT and then SIGCONT, in case the node was paused. If the command was preempted in between, the leak check had
already attached to the threads, and SIGCONT discarded the pending SIGSTOP of that attachment.

**Fix.** SIGCONT comes first.

**Check.** In loops of `cluster up` and `cluster down` under ASan, 19 of 810 exits hung before, and 0 of 894 afterwards. No test forces that preemption.
