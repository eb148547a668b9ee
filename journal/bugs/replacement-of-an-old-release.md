# `metadata-server replace` made a server of an old release a voter

**Found by** an independent test of the operator's tools.

**Symptom.** At feature level 2, the replacement still runs 0.4.0. It becomes a voter and exits at the state's format. With one
metadata server, or with another one down, the cluster then has no leader until that server is upgraded.

**Cause.** Only storage servers and gateways were checked against the level. A learner counts as caught up before it has applied the log.

**Fix.** The leader ignores the Paxos messages of a server below the committed level, and logs that. Paxos tolerates lost messages, and
promotes no silent learner, so this also covers an empty server at a member's address. The command names the level.

**Cost.** The refusal takes 5 s.

**Test.** `MetadataReplacementTest.ServerBelowTheFeatureLevelBecomesNoMember` failed before.
