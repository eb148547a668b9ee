# The whole-cluster simulator; see docs/simulator.md.
file(GLOB checker_sources CONFIGURE_DEPENDS checker/*.cc)
add_library(petal_simulation_checker STATIC ${checker_sources})
target_link_libraries(petal_simulation_checker PUBLIC petal_simulated_environment petal_blockstore
                      petal_paxos)

file(GLOB cluster_sources CONFIGURE_DEPENDS cluster/*.cc seeded_run/*.cc)
add_library(petal_simulated_cluster STATIC ${cluster_sources})
target_link_libraries(petal_simulated_cluster PUBLIC petal_simulation_checker petal_metadata
                      petal_storage petal_client)

add_library(petal_seed_pool STATIC seed_pool.cc)
target_link_libraries(petal_seed_pool PUBLIC petal_simulated_environment petal_base
                      nlohmann_json::nlohmann_json)

file(GLOB self_test_sources CONFIGURE_DEPENDS self_tests/*.cc)
add_executable(simulator_self_test ${self_test_sources})
target_link_libraries(simulator_self_test PRIVATE petal_simulation_checker petal_seed_pool
                      GTest::gmock GTest::gtest_main)
add_test(NAME simulator_self_test COMMAND simulator_self_test)

file(GLOB scenario_sources CONFIGURE_DEPENDS scenarios/*.cc)
add_executable(scenario_test ${scenario_sources})
target_link_libraries(scenario_test PRIVATE petal_simulated_cluster GTest::gmock GTest::gtest_main)

add_executable(petal_simulator main.cc)
target_link_libraries(petal_simulator PRIVATE petal_simulated_cluster petal_seed_pool CLI11::CLI11
                      petal_allocator)

petal_add_sharded_test(scenario_test 16)
# The suites with a metadata partition run again with tunnels, except for the tests whose subject is
# a node without any path to the leader.
set(partition_suites *PartitionTest.* Takeover* PlannedBypass* *SuspectedSurvivorTest.* OwnerOnly*
    ReadLease* CommandDurability* DuplicateServer* HotBlock* IsolatedGateway* MergeSource*
    NewLeader* RecoveryEvidence* RefusedWrite* RegainedOwnership*)
set(isolation_tests *.DiscardedMergeKeepsTheLastIntactCopy *MergesThroughTheOwner
    *.PartitionedSurvivorGetsASecondSpare* *.SealedOwnerLosesTheLease* *EndsItsLeaseAtOnce
    *.SealedReplicasRefuseWrites*)
list(JOIN partition_suites : partition_filter)
list(JOIN isolation_tests : isolation_filter)
add_test(NAME scenario_test_tunnels
         COMMAND scenario_test --gtest_filter=${partition_filter}-${isolation_filter})
set_tests_properties(scenario_test_tunnels PROPERTIES ENVIRONMENT PETAL_TEST_TUNNELS=1)
add_test(NAME simulator_seeds COMMAND petal_simulator --seeds 1-100 --require-marks
         client.damaged_replica client.hedge client.hold_for_cut client.no_space
         client.reissue_writes metadata.accept_data_loss metadata.expel metadata.lease_wait
         metadata.owner_sealed metadata.store_rolled_back paxos.member_replaced repair.full_copy
         repair.merge repair.newer_write repair.own_changes repair.replay_tail repair.restore
         storage.behind_watermark storage.change_log_overflow storage.discard_merge
         client.forward_to_read client.coalesce_writes storage.apply_patch client.convert_patch
         repair.merge_on_demand blockstore.index_compacted blockstore.log_overflow
         blockstore.log_reservation_reclaimed client.skip_zero_of_hole
         metadata.disk_lacks_metadata_space simulator.large_device_log_share_overflowed
         client.reservation_refused metadata.early_evacuation
         space.overwritten_during_failure space.remirrored_when_full
         client.direct_parent_read client.fill client.whiteout
         metadata.move_slots metadata.rejoin_delayed metadata.substitute repair.delta_resumed)
add_test(NAME simulator_seeds_handovers COMMAND petal_simulator --seeds 1-100 --require-marks
         handover.issued_write handover.merged_request handover.deferred_request)
set_tests_properties(simulator_seeds_handovers PROPERTIES ENVIRONMENT PETAL_TEST_HANDOVERS=1)
# The rules that apply during an upgrade.
add_test(NAME simulator_seeds_level_2 COMMAND petal_simulator --seeds 1-100 --feature-level 2)
add_test(NAME simulator_seeds_level_3 COMMAND petal_simulator --seeds 1-100 --feature-level 3)
add_test(NAME simulator_replay COMMAND petal_simulator --seeds 101-108 --check-replay)
