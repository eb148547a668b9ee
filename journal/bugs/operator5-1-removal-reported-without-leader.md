# operator5-1: `server remove --no-wait` reported a copying that no leader had started

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** No leader answered during the command's first second, but one did within `--timeout`. The command printed "is being copied" and exited with 0. The dead server was not expelled, so its
segments kept one copy until a timer or its maintenance ended.

**Cause.** Each attempt has 1 s. The command took any timeout for the leader's answer that replicas remain, if the server was down.

**Fix.** It returns early only after that answer, and otherwise makes another attempt. The answer is recognized by its text, which 0.5.0 and 0.6.0 send too. Waiting for the state `expelled` was rejected: it needs
the fence of every segment, which an unavailable one delays, and `--no-wait` is for several dead servers.

**Cost.** None.

**Test.** `test_removal_without_waiting_returns_only_once_a_leader_has_started_it`.
