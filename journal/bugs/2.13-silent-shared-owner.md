# 2.13: the writes of a silent owner of a shared disk failed with EIO

**Found by** the [black-box checker](../blackbox-checker.md), which then allowed the error.

**Symptom.** The owner of a `--shared` disk was paused or cut off, and the other gateway took the disk. Every write that the
old owner had sent failed, as did the reads that were merged with it.

**Cause.** The old owner did not know whether a write had been stored. Repeating a stored write could undo a newer one, and
acknowledging a lost one would lose it.

**Fix.** The next generation's config already names the last write of the old one, as `base`. The old owner keeps its writes
until it has that config and owns the disk again. It then acknowledges the stored parts, and prepares and issues the others like a
new write. That includes the check of its connection, so an abandoned write is not repeated.

**Cost.** The write waits for the return of the disk instead of failing at once. No format or protocol changes.

**What still fails with `EIO`:**

| case | reason |
|---|---|
| A part was stored, and a snapshot has begun since. | The snapshot holds a write that was not acknowledged before it, or a part of one (P5, S1). |
| A part was stored, but a member still lacks it 3 s after the disk has returned. | It can be neither acknowledged (P1) nor repeated. A longer wait would block the other gateway too. |
| The owner changed twice before the gateway got a view, and the owner in between wrote the segment. | `base` then belongs to a later generation. A fix needs the end of each attached gateway's last generation in the global state. |
| `disk recover` ran, the write had been withdrawn for lack of space, or it is `NO_HOLE` zeroing of over 4 MiB. | The gateway has no exact record of its parts. |

The other gateway's wait of up to 5 s remains. It is the time to detect the silence plus the read lease, which P2 needs.

A first version lost a write, in simulator seed 7017. A new write had joined a segment's queue during that wait for the repair, and was
then completed as a part of the old tenure. Such writes now stay queued.

**Tests.** `SharedOwnerTest`. `WriteFailsIfASnapshotHoldsAPartOfIt` shows the first row, where P5 requires the error. The expected failures
`KnownBugWriteFailsIf...` show the second and the third. A review doubted the outcomes across `metadata recover`;
`RecoveredOutcomeTest` found no fault in eight such histories.

**Checkers,** after an independent review. `4ac762c` only narrowed the black-box exception, and now has tests.
These older exceptions could hide a forbidden error. Each is closed, with a test that failed before:

| checker | excused |
|---|---|
| black-box | `EIO` and waits of an exclusive owner, while a fenced client of another gateway still ran. |
| black-box | An aborted snapshot during a fence of another disk. |
| simulator | Every abort of a session, once any command had changed its disk's attachments. |
| simulator | Every aborted read of a shared disk. |

No product bug appeared in 1,000 seeds or in two black-box runs of 200 s. The simulator now also requires a cause for an aborted write of a shared disk. It sees snapshots
and long zeroing itself, trusts a mark of the gateway for the second and third row, and accepts any such abort on small drives. This showed one more cause:
`metadata recover` skips layers, which the former owner must treat as a snapshot.
