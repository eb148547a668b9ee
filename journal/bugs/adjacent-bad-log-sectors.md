# Two adjacent bad sectors in the log kept a device from opening

**Found** as a limit when the log's parity was added. An independent review of that fix found the second cause in the code.

**Symptom.** Two adjacent log blocks become unreadable on a stopped server. `Open` fails.

**Cause.** A parity group was 64 consecutive blocks, although drives usually lose adjacent sectors together. Also, one unreadable block
before the start of the replay kept an old store from getting its parity table.

**Fix.** Up to 16 groups are interleaved, with as many parity blocks as before. The superblock records that stride. `Open` reconstructs with the recorded
one, and then rewrites the parity if it needs another. An unreadable block counts as zeros there, as it does in a reconstruction.

Small devices have a lower stride. A group needs its blocks before the replay's start too, and the ring must not overwrite them.

The first version read a whole stripe at `Open`. An independent test showed that one slow bad sector, which a scrub had long superseded, then kept the device from opening.
`Open` now omits the blocks before the replay's start from the parity, and a reconstruction tries each possible start (`OpenReadsNoBadSectorThatAScrubHasSuperseded`).

**Cost.** A batch that fills n log blocks writes up to min(n, 16) parity blocks instead of one. `Open` reads up to 4 MiB more. Released versions ignore the new field.

**Left.** Two blocks of one group, the last two commit blocks, both superblocks, and an old store that is over 15/16 full. A distant copy of each commit block would add
a write to every commit. `Open` erases nothing, and the peers restore the data. [Known issues](../../docs/known-issues.md) names the expected failures.

In a log that overflows, the blocks before the replay's start can be reused, and that stripe then has no parity. The stride makes this gap up to 16 times as long; the test
met it in 9 of 117 restarts with aimed damage, and in none of 88 before. Keeping those blocks would change the log's space reservation, which was not attempted.

**Tests.** `AdjacentBadSectorTest` and `BadSectorThatReplayDoesNotNeedPreventsNoTable` failed before.
