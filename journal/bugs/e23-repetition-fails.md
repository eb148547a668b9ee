# E23: repetitions with the same request ID failed

**Found by** an independent tester (a model) of restores and of the cloud integration.

**Symptom.** A repeated `server remove`, `metadata-server replace`, or `disk create` after a rename failed with `not_found`. `cluster add-servers` added more servers.

**Cause.** The first two and the last ignored the ID. The others looked up their object by name, to describe it or to wait for it.

**Fix.** The leader reports a repetition, and `AdminCommand` turns the absence of its object into a success. A replacement records a second key before it starts, because it
can end the leadership; that tells its retry from a wrong `OLD`. `add-servers` writes the request into the new servers' directories.

A repetition still fails where success would be a wrong answer: an attachment or maintenance that has ended, and a drain or flatten that was cancelled. Because
an unknown disk has no owner to wait for, `disk rename` now waits until the last owner is fenced.

**Cost.** A disk whose last owner cannot be fenced cannot be renamed.

**Tests.** `test_request_ids.py` and `RepeatedDetachTest`.
