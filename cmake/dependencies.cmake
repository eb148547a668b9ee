# Third-party libraries. All come from Debian 12 packages.
find_package(absl REQUIRED)
find_package(CLI11 REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(SQLite3 REQUIRED)
find_package(Threads REQUIRED)
find_package(tomlplusplus REQUIRED)
pkg_check_modules(libevent REQUIRED IMPORTED_TARGET libevent)
pkg_check_modules(libmagic REQUIRED IMPORTED_TARGET libmagic)
pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing)
pkg_check_modules(prometheus REQUIRED IMPORTED_TARGET prometheus-cpp-core)
pkg_check_modules(systemd REQUIRED IMPORTED_TARGET libsystemd)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET libxxhash)
pkg_check_modules(zlib REQUIRED IMPORTED_TARGET zlib)
pkg_check_modules(zstd REQUIRED IMPORTED_TARGET libzstd)
# Optional, because it exists only for x86-64. Without it, OpenSSL encrypts the records.
find_library(IPSEC_MB_LIBRARY IPSec_MB)

find_library(MIMALLOC_LIBRARY mimalloc REQUIRED)

# The libraries that every module may use.
add_library(petal_libraries INTERFACE)
target_include_directories(petal_libraries INTERFACE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(petal_libraries SYSTEM INTERFACE ${PROJECT_BINARY_DIR}/generated)
target_link_libraries(petal_libraries INTERFACE
  absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set
  absl::inlined_vector absl::status absl::statusor absl::strings absl::time
  fmt::fmt spdlog::spdlog PkgConfig::xxhash Threads::Threads)
