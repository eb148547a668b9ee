# Which test catches each planted bug

A test suite that has never failed shows little, so `tests/mutations/` [plants bugs](../docs/simulator.md#planted-bugs) and requires that
a test fails. All 96 of 0.5.0 are caught on `e055b17`. The table names a test that caught each bug when it was added.

| bug | first failing test |
|---|---|
| skip_flush | AllocatedZerosTest.SnapshotContainsAllOfALongRequestAndDoesNotWaitForIt |
| skip_durable_write | CrashTest.RecoversAPrefixWithEveryConfirmedMutation |
| acknowledge_before_durable | AllocatedZerosTest.SnapshotContainsAllOfALongRequestAndDoesNotWaitForIt |
| acknowledge_after_one_replica | AllocatedZerosTest.SnapshotContainsAllOfALongRequestAndDoesNotWaitForIt |
| no_spare | BulkChangeTest.SegmentsWithWaitingWritesAreBypassedFirst |
| skip_seal | TakeoverTest.SharedDiskLeavesASilentOwnerWithinFiveSeconds |
| promote_early | DeferredMergeTest.RequestsDoNotWaitForTheMerge |
| skip_lease_wait | PlannedBypassTest.ServerThatATakeoverSealedIsNotBypassedForTheOldOwner |
| read_without_lease | ReadLeaseTest.TakeoverWaitsForTheLeaseOfAPartitionedOwner |
| sealed_owner_keeps_lease | ReadLeaseTest.SealedOwnerLosesTheLeaseThatAnUnsealedReplicaRenews |
| self_granted_lease_of_old_member | ReadLeaseTest.OwnerDoesNotGrantItselfTheLeaseOfARestartedSpare |
| skip_store_rollback_check | RollbackTest.SoleSurvivorWithAnOldImageServesNoNewOwner |
| skip_watermark_check | RollbackTest.OwnerExposesARollbackThatTheLeaderDidNotWitness |
| skip_metadata_rollback_check | MetadataRollbackTest.LeaderWithAnOldStateRefusesToActAfterItsEpochHasAdvanced |
| accept_sequence_gap | AuthorizationTest.ReplicaRefusesAWriteThatSkipsASequence |
| keep_own_changes | TakeoverTest.UnacknowledgedWriteOfAnAbsentReplicaIsReverted |
| repair_overwrites_newer_writes | DeferredMergeTest.RequestsDoNotWaitForTheMerge |
| delta_sync_below_horizon | InterruptedMergeWithFullCopyTest.RolledBackSourceReceivesTheWriteThatItHadMerged |
| merge_without_cover | PlannedBypassTest.SurvivorThatWasAlreadyRolledBackLosesNoWrite |
| keep_interrupted_merge | SpareTest.InterruptedMergeLeavesNoDataOfAnUnacknowledgedWrite |
| drop_last_intact_copy | LastCopyTest.ExpelledServerReturnsAndRestoresTheBlock |
| heartbeat_omits_damage | LastCopyTest.ExpelledServerReturnsAndRestoresTheBlock |
| adopt_damaged_tail | LastCopyTest.TakeoverAbandonsAnUnacknowledgedWriteWhoseOnlyCopyIsDamaged |
| drop_bypassed_spare | LastCopyTest.BypassedSpareKeepsTheWriteThatIsDamagedOnTheSurvivor |
| merge_without_zero_runs | LargeTrimTest.MergeUnderASealEndsWithinSeconds |
| stale_replica_holds_only_run | MergeSourceTest.StaleReplicaWithLayersIsNoSource |
| trust_run_of_earlier_release | MergeSourceTest.StaleReplicaThatAnEarlierReleaseFlaggedIsNoSource |
| keep_dropped_spare | MergeSourceTest.SpareThatMissedItsRemovalCoversAgain |
| merge_relies_on_hidden_tombstone | MergedZeroingTest.HidesAnOldSnapshotAfterANewerOneIsDeleted |
| merge_without_tombstones | LargeTrimTest.MergeUnderASealEndsWithinSeconds |
| no_hold_at_snapshot_cut | BlockedSnapshotTest.CutBehindAnUnavailableSegmentHoldsNoOtherWrite |
| no_overlap_ordering | AllocatedZerosTest.SnapshotContainsAllOfALongRequestAndDoesNotWaitForIt |
| reuse_location_before_durable | BlockStoreTest.SkewedWritesMergeOnAFullDeviceAndKeepTheirData |
| reuse_location_under_read | BlockStoreTest.LocationIsNotReusedUnderARead |
| paxos_accept_without_sync | LostStorageTest.OrdinaryRestartNeedsOnlyAQuorum |
| keep_delta_cursor | ResumedCopyTest.ResumedDeltaRevertsAnUnacknowledgedWriteBelowItsCursor |
| keep_own_writes_below_delta_cursor | ResumedCopyTest.ResumedDeltaRevertsAnUnacknowledgedWriteBelowItsCursor |
| send_overlapping_writes | HotBlockTailTest.InterruptedReplayLeavesEqualReplicas |
| read_unmerged_block | DeferredMergeTest.RequestsDoNotWaitForTheMerge |
| rejoin_during_merge | DeferredMergeTest.BypassedReplicaClosesTheGapIfTheSpareIsLost |
| defer_merge_at_spare_position | DeferredMergeTest.RequestsDoNotWaitForTheMerge |
| takeover_report_before_commit | SealDurabilityTest.NewGenerationDoesNotStartFromAVolatileWrite |
| promotion_report_before_commit | SealDurabilityTest.SyncedReplicaBecomesCurrentOnlyOnceItsProgressIsDurable |
| deferred_report_before_commit | SealDurabilityTest.ReplicaStartsMergingOnlyOnceItsGapIsDurable |
| sync_at_the_end_of_a_gap | InterruptedMergeTest.TwoReplicasWithGapsCompleteEachOther |
| export_outlives_its_attachment | AttachmentTest.GatewayThatMissesTheTimeBetweenTwoAttachmentsEndsTheFirst |
| request_outlives_its_attachment | AttachmentTest.GatewayThatMissesTheTimeBetweenTwoAttachmentsEndsTheFirst |
| overwrite_needed_log_block | BlockStoreTest.FullMetadataSurvivesRestartsAndRegainsSpace |
| reserve_no_overflow_blocks | BlockStoreTest.FullMetadataSurvivesRestartsAndRegainsSpace |
| compact_across_a_snapshot | MetadataSpaceTest.CompactionAndCrashesChangeNoLiveLayer |
| compact_tombstones_of_a_gap | MetadataSpaceTest.CompactionKeepsTheTombstonesOfAGap |
| repair_overwrites_compacted_write | CompactionTest.SyncKeepsANewerWriteThatCompactionHasMovedDown |
| skip_zero_of_data | seed 15 |
| bypass_during_takeover | BypassRulesTest.ProposalTakeoverRestartAndMergeKeepTheSeal |
| bypass_to_one_copy | BypassRulesTest.StragglerStaysWithoutASpare |
| bypassed_replica_as_sole_witness | BypassRulesTest.BypassedReplicaIsAWitnessOnlyWithItsReplacement |
| report_expulsion_before_fence | ExpulsionTest.BypassedServerIsNotReportedWhileItsOldWriteSetServes |
| accept_unsigned_relay | ViewSignerTest.RequestNeedsItsBodyAndTheKey |
| admit_copy_of_running_server | DuplicateServerTest.RefusedCopyDoesNotTakeOverDuringAReboot |
| admit_outdated_copy | DuplicateServerTest.OutdatedCopyDoesNotDisplaceAPausedServer |
| admit_copy_of_running_gateway | DuplicateGatewayTest.RefusedCopyDoesNotTakeOverDuringAReboot |
| ignore_write_limit | Servers/FullClusterTest.KeepsTwoCopiesOfOverwritesAndRemirrorsAfterTheLossOfAServer/0, |
| cut_splits_allocated_zeros | AllocatedZerosTest.SnapshotContainsAllOfALongRequestAndDoesNotWaitForIt |
| trim_leaves_no_whiteout | CloneTest.TrimsStayAfterSnapshotDeletionAndCompaction |
| absent_blocks_outlive_their_owner | CloneTest.GatewayForgetsAbsentBlocksThatAnotherOwnerMayHaveWritten |
| fill_drops_higher_layers | CloneTest.FlattenKeepsEverySnapshotAndReleasesTheParent |
| fill_skips_snapshots | CloneTest.FlattenKeepsEverySnapshotAndReleasesTheParent |
| replayed_fill_has_one_layer | CloneTest.NewOwnerReplaysAWhiteoutAndAFill |
| spare_copies_before_expulsion | SegmentRulesTest.SpareThatBecomesAHomeCoversUntilTheExpulsionOrTheReturn |
| forget_refusal | DuplicateServerTest.RefusedCopyDoesNotTakeOverDuringAReboot |
| recovery_trusts_stale_replica | MetadataRecoveryTest.ReplicaThatTheStaleStateCallsCurrentServesNoOldData |
| recovery_skips_fence | MetadataRecoveryTest.FormerMajorityThatReturnsIsFenced |
| ignore_new_metadata_addresses | MetadataReplacementTest.RunningNodesFindAMajorityThatTheirConfigurationDoesNotList |
| remove_device_with_only_copy | ProblemTest.RemovalOfAnOnlyCopyIsRefusedForADeviceAndAfterExpulsion |
| write_of_a_closed_tcp_connection | NbdTcpTest.RequestsAheadOfAnUndeliveredCloseNeverFollowThoseOfANewConnection |
| virtqueue_without_recovery | VirtioBlockDeviceTest.WriteThatWaitsForSpaceDelaysNeitherReadsNorAPause |
| virtqueue_starts_after_a_migration | VirtioBlockDeviceTest.DestinationRefusesAQueueThatWasNotStopped |
| virtqueue_stops_with_requests | VirtioBlockDeviceTest.StopWaitsForEveryRequestAndADestinationContinues |
| false_alarms_have_no_budget | StragglerTest.RareStallsOfEveryServerStayWithinTheBudget |
| any_number_of_servers_is_slow | StragglerTest.AtMostTwoOfTwelveLiveServersAreBypassed |
| overload_counts_as_slowness | RateLimitedStragglerTest.LargeWritesAndReadsOverloadDevicesWithoutABypass |
| move_unverified_data | CrashTest.RecoversAPrefixWithEveryConfirmedMutation |
| move_replaced_block | CrashTest.RecoversAPrefixWithEveryConfirmedMutation |
| keep_torn_move | CrashTest.RecoversAPrefixWithEveryConfirmedMutation |
| discard_beyond_free_space | CrashTest.RecoversAPrefixWithEveryConfirmedMutation |
| merge_above_trimmed_generation_end | AbandonedWriteOfReplicaTest.KnownBugOtherBlocksWaitAfterAnotherChangeOfOwner |
| abandoned_run_counts_as_history | AbandonedWriteOfReplicaTest.WriteOfAnEarlierRunDuringTheSyncIsNotServed |
| install_abandoned_batch | JointCopyTest.SyncInstallsNoBatchWithAnAbandonedWrite |
| copy_replaces_run_records | JointCopyTest.TargetOfAMoveKeepsTheTrimsOfItsRun |
| rebooted_replica_as_sole_witness | OldImageTest.LaterRestartsDoNotProveAnImage |
| skip_tail_verification | DamagedTailTest.SegmentWaitsForThePeersOlderBlock |
| trust_image_from_before_the_join | ReplacedSpareTest.ImageFromBeforeTheJoinIsNoWitness |
| no_merge_chain | ReplacedSpareTest.ReplicaMergesBothSparesInTurn |
| later_trim_reveals_earlier_run | SpareReplacementModelTest.SyncingReplicaMergesTheRunsOfAllSpares |
| merge_writes_of_earlier_run | InterruptedMoveModelTest.ReplicaMergesTheLoggedWritesOfTheTarget |
| abandoned_write_is_on_run | AbandonedWriteOfReplicaTest.KnownBugOtherBlocksWaitAfterAnotherChangeOfOwner |
| sealed_version_omits_writes | UncontactedSpareTest.BypassedReplicaWaitsAfterAnUndetectedRollback |
| bypass_last_witness_of_absent_owner | OrderlyShutdownTest.DiskServesWithoutTheServerThatStoppedLast |
| read_abandoned_block | AbandonedWriteOfReplicaTest.OnlyItsBlockWaitsForTheSurvivor |
| merge_keeps_abandoned_write | AbandonedWriteOfReplicaTest.KnownBugOtherBlocksWaitAfterAnotherChangeOfOwner |
| no_copy_after_takeover | AbandonedWriteOfReplicaTest.SpareCopiesTheBlockAfterTheTakeover |
| bypass_to_one_copy_during_takeover | TakeoverTest.ReplicaThatLagsContinuesIfTheAuthorityVanishesDuringItsCatchUp |
| no_substitute | ThreeCopyTest.SubstituteSurvivesTheThirdHome |
| substitute_starts_as_current | ThreeCopyTest.SubstituteSurvivesTheThirdHome |
| drop_third_copy_before_replacement | DoubleLossTest.SourceOfAMoveStaysUntilItsTargetIsComplete |
| conversion_keeps_spare | ConversionTest.SpareStartsItsCopy |
| deferred_merge_with_three_copies | ThreeCopyTest.ReturningHomeIsCompletedFromTheSubstitute |
| acknowledge_after_two_of_three | ConversionTest.DiskAndSnapshotAreConvertedInBothDirectionsUnderLoad |
| resume_merge_of_earlier_run | 10 of the 100 seeds |
