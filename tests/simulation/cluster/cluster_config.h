#pragma once

#include <cstddef>
#include <cstdlib>

#include "metadata/metadata_server.h"
#include "runtime/rate_limited_device.h"
#include "storage/storage_server.h"

namespace petal {

// The shape and limits of a SimulatedCluster. The cluster fills in names and addresses.
struct ClusterConfig {
  size_t metadata_count = 3;
  size_t storage_count = 4;
  size_t gateway_count = 2;
  size_t min_drive_count = 1;  // Drawn for each storage server.
  size_t max_drive_count = 1;
  uint64_t drive_size = 64 * kMiB;
  uint64_t first_drive_size = 0;  // For the drives of storage-0; 0 selects drive_size.
  DeviceRateLimit drive_rate_limit;
  bool has_native_durable_write = false;
  bool supports_discard = false;
  // Two copies need space, so when status keeps asking for servers, the operator adds one.
  bool grows_when_full = false;
  // See SimulatedCluster::PartitionFromMetadata.
  bool blocks_tunnels = std::getenv("PETAL_TEST_TUNNELS") == nullptr;
  // Every gateway keeps handing over to a successor process; see gateway_handover.cc.
  bool has_gateway_handovers = std::getenv("PETAL_TEST_HANDOVERS") != nullptr;
  size_t rack_count = 0;  // 0 leaves the racks unknown.
  ClusterOptions cluster;
  paxos::LogOptions log;
  StorageOptions storage;
  BlockStoreOptions block_store;
};

}  // namespace petal
