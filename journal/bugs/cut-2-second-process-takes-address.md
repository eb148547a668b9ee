# cut-2: a refused second process took a server's address during its restart

**Found by** an independent tester (a model) of the fix of [core5-1](core5-1-own-address-refused.md), on real processes.

**Symptom.** A second process had the name, credential and `address` of a running server, and a blank device at another path. It was refused until the original restarted, and then admitted at once.
The original's devices at that address were removed as unlisted. The blank device got replicas at an address where the original answered, so reads waited until the second process was killed (D7, P4). No answer was wrong.

**Cause.** `AdmitStores` finds incumbents by UUID and label, and this process matched neither. `CheckAddressIsFree` refused it with `FailedPrecondition`, which does not set `was_refused`.
Without a session, that check accepts any answer at the address under the right name, and the restarting original gave one. A session that did not answer, as in a pause, admitted it too.

**Fix.** If a session of the same server answers at the address, the refusal is that of a duplicate. A thread that has been refused so, and has no store of the cluster, takes the address only once the server's stores there are expelled or have been away for `expulsion_timeout`.
A reinstalled server has never been refused by a session, so it joins at once.

**Cost.** Such a process must be restarted to take over sooner, as the [documentation](../../docs/deployment.md#moved-and-copied-nodes) says of every refused process.

**What remains.** A second process that starts while the original is stopped meets no session. It is admitted if it registers between the original's listening and its registration.
Counting a failed connection to the address as a refusal would delay a server that is reinstalled behind a partition by `expulsion_timeout`. A fix needs an answer that identifies the process, which is a change of the protocol.
An independent tester (a model) of this fix showed three more cases, which the earlier program has too. No fix was tried.

- A second process that starts during a pause of the original is admitted, because the session does not answer. The event then names the original as the second process.
- A thread of the second process at a port that the original lacks is admitted. The original's devices are then expelled at its next clean stop.
- A server that reaches the leader only indirectly, and whose only device is dead, has no store that identifies it. It is refused its own address during `server add-device`, until the partition ends.

**Tests.** `SharedAddressTest.RefusedCopyDoesNotTakeOverWhileTheOriginalRegisters`, `RefusedCopyDoesNotTakeOverFromAPausedServer` and `ReinstalledServerJoinsAtOnce`. The expected failures are `KnownBugCopyThatStartsDuringARestartEvictsTheOriginal` and `KnownBugCopyThatStartsDuringAPauseEvictsTheOriginal`.
