find_package(GTest REQUIRED)

# The simulated clock, network and device.
file(GLOB environment_sources CONFIGURE_DEPENDS simulation/environment/*.cc)
add_library(petal_simulated_environment INTERFACE)
target_include_directories(petal_simulated_environment INTERFACE ${CMAKE_CURRENT_SOURCE_DIR})
if(environment_sources)
  add_library(petal_simulated_environment_objects STATIC ${environment_sources})
  target_include_directories(petal_simulated_environment_objects PUBLIC ${CMAKE_CURRENT_SOURCE_DIR})
  target_link_libraries(petal_simulated_environment_objects PUBLIC petal_paxos petal_runtime)
  target_link_libraries(petal_simulated_environment INTERFACE petal_simulated_environment_objects)
endif()

# Runs the GoogleTest program TARGET as SHARD_COUNT concurrent tests.
function(petal_add_sharded_test target shard_count)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    add_test(NAME ${target}_${index} COMMAND ${target})
    set_tests_properties(${target}_${index} PROPERTIES
                         ENVIRONMENT "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()

# Each directory unit/MODULE becomes the executable MODULE_test.
foreach(module base runtime protocol paxos blockstore metadata storage client gateway loadgen daemon
        cli)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS unit/${module}/*.cc)
  if(sources)
    add_executable(${module}_test ${sources})
    target_link_libraries(${module}_test PRIVATE petal_${module} petal_simulated_environment
                          GTest::gmock GTest::gtest_main)
    if(module STREQUAL "blockstore")
      petal_add_sharded_test(${module}_test 4)
    else()
      add_test(NAME ${module}_test COMMAND ${module}_test)
    endif()
  endif()
endforeach()

add_subdirectory(simulation)

pkg_check_modules(libnbd REQUIRED IMPORTED_TARGET libnbd)
target_link_libraries(gateway_test PRIVATE PkgConfig::libnbd)

if(PETAL_FUZZ)
  add_subdirectory(fuzz)
else()
  # Never built. It gives clang-tidy the compile commands.
  file(GLOB fuzz_sources CONFIGURE_DEPENDS fuzz/*.cc)
  add_library(petal_fuzz_sources OBJECT EXCLUDE_FROM_ALL ${fuzz_sources})
  target_link_libraries(petal_fuzz_sources PRIVATE petal_simulated_cluster)
endif()
