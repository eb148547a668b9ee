# commands-5: three repetitions with `--request-id` succeed wrongly (open)

**Found by** an independent tester (a model) of the commands. 0.6.0 has the first two as well.

| repetition | effect | cause |
|---|---|---|
| `disk attach`, after the attachment has ended and that name is attached to the gateway again | It prints the newer attachment's URI, which can be another disk's. | The answer is looked up by name and gateway. The state has only the request's key, and not the attachment's ID. |
| `server remove --no-wait`, after the server has rejoined and stopped again | It expels the server again, also in a maintenance. | The expulsion records no key. |
| `server drain --no-wait`, after `metadata recover` | It exits with 0, and nothing drains. | The recovery cancels drains, but does not mark their keys as undone. |

**Tried.** Nothing yet. The first needs the attachment's ID beside the key, also when the first run found an existing attachment.

The same tester saw `disk export vm@ FILE` print two lines, and it, `credential issue viewer a/b` and `bench --duration 0s` exit with 1 instead of 2.

**Tests.** The expected failures `KnownBugRepeatedAttachReportsANewerAttachment` and `KnownBugRepeatedDrainSucceedsAlthoughARecoveryUndidIt`. The removal has none.
