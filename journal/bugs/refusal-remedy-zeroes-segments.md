# The remedy for a refused `disk recover` erased intact segments

**Found by** an independent test of the operators' tools.

**Symptom.** The command could not tell which of two replicas was newer, and said to stop one server and repeat it. The second run replaced
every segment whose only current copy was on that server by zeros.

**Cause.** The command gives up every segment that is unavailable at its start, and the remedy made more of them so.

**Fix.** `--give-up NODE` names the replica while its server runs. It applies only to a segment whose replicas cannot be ordered. The message
and the runbook say to stop no server. Remembering the refused segments was rejected, because a change of leader would forget them.

**Cost.** An option, and a field in the request.

**Test.** `OverflowedRecoveryTest.GivesUpANamedReplicaWhileItsServerRuns`. The reproduction script waits for the old message, and passes with the option in place of the stop.
