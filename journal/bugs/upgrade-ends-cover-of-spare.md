# An upgrade ended the cover of a spare

**Found by** an independent test of the operators' tools.

**Symptom.** A spare's change log overflowed under 0.4.0. After the upgrade the survivor was lost, and the absent server returned.
The segment waited, and `disk recover --give-up` lost acknowledged writes with either name, although the two replicas had them all.

**Cause.** The fix of [W1](w1-stale-replica-as-merge-source.md) trusted a stored `holds_only_run` only with an untrimmed change log.
`--give-up` then omitted a whole replica, including the blocks that no other one had.

**Fix.** W1 set the flag wrongly only if a block had records in two layers.
So the flag is also trusted if the disk is still in its first layer. `--give-up` now omits a replica
only for the blocks whose newest version is unknown. With the returned server's name, it keeps every write in this case.

The first version also trusted a disk with snapshots if all records were in one layer. An independent test brought W1 back with a tombstone above a
tombstone, which that scan missed (`FlagIsNotTrustedIfTheSecondLayerHasOnlyTombstones`).

**Cost.** One scan of such a spare's index at its upgrade, and a field in `CatchUp`. If a server ignores the field, the leader omits the whole replica.

**Tests.** In `MergeSourceTest`: `SpareOfAnEarlierReleaseWithATrimmedLogIsASource`, `FlaggedReplicaWithATrimmedLogAndTwoLayersIsNoSource` and
`FlagIsNotTrustedAfterSnapshotDeletionsHaveLeftOneLayer`. Also `OverflowedRecoveryTest.KeepsTheBlocksThatOnlyTheGivenUpReplicaHas`.

**Still open.** Any other trimmed spare looks like a stale replica that W1 has flagged, so its segment waits: `KnownBugUpgradedSpareWithTwoLayersIsNoSource`.
The leader is not told, and starts no early copy.
