# The libFuzzer targets; see docs/fuzzing.md.
add_custom_target(fuzzers)
add_library(petal_fuzz_driver OBJECT driver.cc message_generator.cc)
target_link_libraries(petal_fuzz_driver PUBLIC petal_simulated_environment petal_protocol)
target_link_options(petal_fuzz_driver PUBLIC -fsanitize=fuzzer)

# Defines the program NAME_fuzzer, and a test that runs it on RUN_COUNT inputs.
function(petal_add_fuzzer name run_count)
  cmake_parse_arguments(argument "" "" "SOURCES;LIBRARIES" ${ARGN})
  set(target ${name}_fuzzer)
  add_executable(${target} ${argument_SOURCES})
  target_link_libraries(${target} PRIVATE petal_fuzz_driver ${argument_LIBRARIES})
  add_dependencies(fuzzers ${target})
  add_test(NAME ${target}
           COMMAND ${target} -seed=1 -runs=${run_count} -max_total_time=20 -timeout=120
                   -malloc_limit_mb=256 corpus/${name})
endfunction()

petal_add_fuzzer(nbd 20000 SOURCES nbd_fuzzer.cc LIBRARIES petal_gateway)
petal_add_fuzzer(virtqueue 10000 SOURCES virtqueue_fuzzer.cc LIBRARIES petal_gateway)
petal_add_fuzzer(vhost_user 10000 SOURCES vhost_user_fuzzer.cc LIBRARIES petal_gateway)
petal_add_fuzzer(tls 2000 SOURCES tls_fuzzer.cc)
petal_add_fuzzer(block_store 2000 SOURCES block_store_fuzzer.cc ../unit/blockstore/store_host.cc
                 LIBRARIES petal_blockstore)
petal_add_fuzzer(paxos 1000 SOURCES paxos_fuzzer.cc LIBRARIES petal_paxos)
petal_add_fuzzer(global_state 5000 SOURCES global_state_fuzzer.cc LIBRARIES petal_metadata)

# One program for each role that the fuzzer plays; it reads the role from its name.
add_library(petal_cluster_fuzzer OBJECT cluster_fuzzer.cc fuzzed_cluster.cc fuzzed_peer.cc)
target_link_libraries(petal_cluster_fuzzer PUBLIC petal_simulated_cluster)
foreach(role gateway admin storage metadata)
  petal_add_fuzzer(${role}_peer 100 LIBRARIES petal_cluster_fuzzer)
endforeach()

# Likewise for the role whose frames the fuzzer changes.
add_library(petal_traffic_fuzzer OBJECT traffic_fuzzer.cc frame_mutator.cc fuzzed_cluster.cc)
target_link_libraries(petal_traffic_fuzzer PUBLIC petal_simulated_cluster)
foreach(role gateway storage metadata)
  petal_add_fuzzer(${role}_traffic 40 LIBRARIES petal_traffic_fuzzer)
endforeach()
