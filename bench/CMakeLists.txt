# The planner simulation shares its cluster model with the planner's unit tests.
set(planner_model ${PROJECT_SOURCE_DIR}/tests/unit/metadata/planner)
add_executable(planner_simulation planner_simulation.cc planner_simulation_risk.cc
               ${planner_model}_cluster.cc ${planner_model}_growth.cc ${planner_model}_metrics.cc)
target_include_directories(planner_simulation PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(planner_simulation PRIVATE petal_metadata CLI11::CLI11)

add_executable(nbd_memory_server nbd_memory_server.cc)
target_include_directories(nbd_memory_server PRIVATE ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(nbd_memory_server PRIVATE petal_gateway CLI11::CLI11)

add_executable(tls_cost tls_cost.cc)
target_link_libraries(tls_cost PRIVATE petal_protocol)

add_executable(block_store_bench block_store/main.cc block_store/observed_device.cc
               block_store/store_driver.cc)
target_include_directories(block_store_bench PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(block_store_bench PRIVATE petal_blockstore petal_allocator CLI11::CLI11)

add_executable(tcp_echo tcp_echo.cc)
target_link_libraries(tcp_echo PRIVATE petal_cli)

file(GLOB leader_load_sources CONFIGURE_DEPENDS leader_load/*.cc)
add_executable(leader_load ${leader_load_sources})
target_link_libraries(leader_load PRIVATE petal_cli)

add_executable(kernel_floor kernel_floor.cc)
target_link_libraries(kernel_floor PRIVATE petal_base PkgConfig::liburing CLI11::CLI11)
