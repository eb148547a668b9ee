# The feature level rose while a metadata server was stopped

**Found by** an independent review of the operators' tools, from reading.

**Symptom.** An upgraded metadata server was stopped, for example for a downgrade. The level rose without it, and its earlier release could not rejoin.

**Cause.** The leader remembered the level of the member's last message.

**Fix.** An unreachable member holds the level back, like an absent storage server, unless the cluster has never had a disk.

**Cost.** An upgrade ends only once every metadata server runs.

**Test.** `FeatureLevelTest.WaitsForAnUpgradedMetadataServerThatHasStopped`.
