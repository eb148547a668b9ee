# W18: a new leader let writes have one copy

**Found by.** An independent test of replication.

**Symptom.** The leader and a storage server exited together. Writes were acknowledged by the survivor alone,
and the spare that joined later covered nothing.

**Cause.** `AddSpare` found no store while the third server had not yet registered, and the sealer committed
the config without a spare.

**Fix.** The sealer holds back a config whose writes would have one copy until the leader has a heartbeat or a
verdict for every store.

**Cost.** Such writes wait for the registration, usually milliseconds. If the only possible spare runs but
cannot reach the new leader, they wait for its verdict, up to 15 s. A second test showed that stall for a
server that the previous leader already knew to be down. Not awaiting such a store at all reopened the bug
for one that had just returned, as a third test showed. It is now awaited for the first 3 s of the term; see
`NewLeaderTest.WritesWaitOnlyBrieflyForAServerThatTheLastLeaderKnewToBeDown`.

**Tests.** `NewLeaderTest.NoWriteHasOneCopyWhileAPossibleSpareHasYetToRegister`, which makes the race
deterministic.
