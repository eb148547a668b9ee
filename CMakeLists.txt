cmake_minimum_required(VERSION 3.25)
project(petal VERSION 0.7.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

option(PETAL_BUILD_TESTS "Build the tests and the simulator" ON)
option(PETAL_SANITIZE "Build with AddressSanitizer and UndefinedBehaviorSanitizer" OFF)
option(PETAL_FUZZ "Build the libFuzzer targets; needs Clang" OFF)
option(PETAL_UNITY "Compile groups of source files as one" OFF)

add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -fno-omit-frame-pointer)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  # GCC 12 reports these inside libstdc++ for correct code (GCC bugs 105329 and 80635).
  add_compile_options(-Wno-restrict -Wno-maybe-uninitialized)
endif()
if(PETAL_FUZZ)
  # Tracing comparisons costs more than it finds: the seeds already hold every magic number.
  add_compile_options(-fsanitize=fuzzer-no-link -fno-sanitize-coverage=trace-cmp
                      -D_GLIBCXX_ASSERTIONS)
endif()
if(PETAL_SANITIZE)
  add_compile_options(-O1 -fsanitize=address,undefined -fno-sanitize-recover=all
                      -D_GLIBCXX_ASSERTIONS)
  set(CMAKE_CXX_FLAGS_RELEASE "-g1 -DNDEBUG")
  add_link_options(-fsanitize=address,undefined)
endif()
if(PETAL_UNITY)
  include(cmake/unity.cmake)
endif()

include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

# Each module may use only the modules before it. The three roles do not use one another.
petal_add_module(base petal_libraries)
petal_add_module(runtime petal_base PkgConfig::liburing OpenSSL::SSL)
if(IPSEC_MB_LIBRARY)
  target_link_libraries(petal_runtime PRIVATE ${IPSEC_MB_LIBRARY})
  set_property(SOURCE src/runtime/tls/aes_gcm.cc PROPERTY COMPILE_DEFINITIONS PETAL_HAS_IPSEC_MB)
endif()
petal_add_module(protocol petal_runtime protobuf::libprotobuf)
petal_add_module(paxos petal_runtime protobuf::libprotobuf SQLite::SQLite3)
petal_add_module(blockstore petal_protocol)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  # Every index lookup counts bits, which is a library call without this instruction of x86-64-v2.
  target_compile_options(petal_blockstore PUBLIC -mpopcnt)
endif()
petal_add_module(metadata petal_protocol petal_paxos)
petal_add_module(storage petal_blockstore)
petal_add_module(client petal_protocol)
petal_add_module(gateway petal_client)
petal_add_module(loadgen petal_gateway nlohmann_json::nlohmann_json)
petal_add_module(daemon petal_gateway petal_storage petal_metadata tomlplusplus::tomlplusplus
                 PkgConfig::libevent PkgConfig::prometheus PkgConfig::systemd)
petal_add_module(cli petal_daemon petal_loadgen CLI11::CLI11 PkgConfig::libmagic PkgConfig::zlib
                 PkgConfig::zstd)
target_compile_definitions(petal_cli PRIVATE PETAL_VERSION="${PROJECT_VERSION}")
# It replaces malloc, as the sanitizers do; see journal/leader-scalability.md.
add_library(petal_allocator INTERFACE)
if(NOT PETAL_SANITIZE AND NOT PETAL_FUZZ)
  target_link_libraries(petal_allocator INTERFACE ${MIMALLOC_LIBRARY})
endif()
target_link_libraries(petal_cli PRIVATE petal_allocator)

add_executable(petal src/cli/main.cc)
target_link_libraries(petal PRIVATE petal_cli)

add_subdirectory(packaging)

if(PETAL_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(bench)
  add_subdirectory(spec)
endif()
