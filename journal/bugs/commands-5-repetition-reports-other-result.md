# commands-5: three repetitions with `--request-id` succeeded wrongly

**Found by** an independent tester (a model) of the commands. 0.6.0 has the first two as well.

| repetition | effect | cause | fix |
|---|---|---|---|
| `disk attach`, after the attachment has ended and that name is attached to the gateway again | It printed the newer attachment's URI, which can be another disk's. | The answer is looked up by name and gateway. The state had only the request's key. | The request's record has the ID of the attachment that it created or found. The leader refuses an answer with another ID. |
| `server remove --no-wait`, after the server has rejoined and stopped again | It expelled the server again, also in a maintenance. | The expulsion recorded no key. | The expulsion remembers the request's start key in the same command. A request with that key expels nothing, and fails if it would have to. |
| `server drain --no-wait`, after `metadata recover` | It exited with 0, and nothing drained. | The recovery cancels drains, but did not mark their keys as undone. | The record names the drained server. A recovery that cancels a drain of that server or of one of its devices marks the record. |

**Cost.** The first and third fix need feature level 4. At level 3 the start key follows the expulsion in a second command.

**Tests.** In `RequestIdTest`: `RepeatedAttachReportsNoNewerAttachment`, `RepeatedAttachOfASnapshotReportsNoNewerAttachment`, `RepeatedRemovalDoesNotExpelAServerThatHasReturned`,
`RepeatedDrainIsRefusedIfARecoveryCancelledIt` and `RepeatedDeviceDrainIsRefusedIfARecoveryCancelledIt`.

The same tester saw `disk export vm@ FILE` print two lines, and it, `credential issue viewer a/b` and `bench --duration 0s` exit with 1 instead of 2.
All three are now usage errors, which `test_argument_mistakes_exit_with_2` checks.
