# tests-1: a write beside a bypassed third home has two copies (open)

**Found by** an audit (by a model) of relaxed tests.

**Symptom.** One server of a three-copy segment pauses, and is bypassed. If both others fail before it has caught up, the segment waits for one of them.
If both are destroyed, the writes of the pause are lost. [The promises](../../docs/promises.md#what-the-copies-survive) count the paused server as a third failure.

**Cause.** A segment gets a substitute only when one server is left, or when the absent home is re-mirrored.

**Why it is open.** A third copy of those writes needs a substitute at every bypass, and its merge. The only alternative, to wait for the paused server, breaks P4.

**Tests.** `PausedThirdHomeTest.KnownBugWriteOfThePauseNeedsOneOfTheOtherHomes` is the expected failure, in which no read returns old data.
`OtherHomesAreDestroyedAfterItHasCaughtUp` shows that it ends with the catch-up.
