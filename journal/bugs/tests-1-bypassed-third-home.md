# tests-1: a write beside a bypassed third home has two copies (open)

**Found by** an audit (by a model) of relaxed tests.

**Symptom.** One server of a three-copy segment pauses, and is bypassed. If both others fail before it has caught up, the segment waits for one of them.
If both are destroyed, the writes of the pause are lost.

**Cause.** A segment gets a substitute only when one server is left, or when the absent home is re-mirrored.

**The promises.** It breaks none as they are written. P1 asks for every copy of the current epoch, and P7 for two copies. [Three copies survive](../../docs/promises.md#what-the-copies-survive)
any two servers, and 0.6.0 already counted a paused or bypassed one among them, so this is a third failure. A user who expects three copies of every write still loses data.

**Built, and not kept.** The bypass of a current home added a `spare` on a fourth server, which took the new writes and copied nothing. It became a copying substitute once fewer than two replicas were current,
or the home stayed away. That took 30 lines in `three_copy_rules.cc`, and removed the check that refuses a spare in a three-copy config.

| run | result |
|---|---|
| The expected failure below | The returned home merged the spare, and the read succeeded. |
| Seeds 1 to 300 | All passed. Their checker requires no third copy of such a write, so they do not show that the spare always covers. |
| The other scenarios and rule tests | Six failed. Five assert today's replicas, that check or a coverage mark, such as `OneFailureAddsNoReplicaAndEndsWithADelta`. In `FlappingHomeRejoinsEarlyOnlyBesideOneCurrentReplica`, the spare became a copying substitute although a home needed only a delta. |

Keeping it would have meant rewriting those tests, a feature level for the new config, and a reservation of the segment's size on a fourth device at every false alarm. Neither that reservation's effect on a full cluster
nor a spare's own failure was examined. It cannot help a cluster of three servers, where the only alternative, to wait for the paused server, breaks P4.

**Tests.** `PausedThirdHomeTest.KnownBugWriteOfThePauseNeedsOneOfTheOtherHomes` is the expected failure, in which no read returns old data.
`OtherHomesAreDestroyedAfterItHasCaughtUp` shows that it ends with the catch-up.
