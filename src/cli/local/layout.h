#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "cli/local/node.h"
#include "protocol/cluster_options.h"
#include "runtime/rate_limited_device.h"

namespace petal {

struct ClusterShape {
  uint32_t server_count = 0;
  // Per server, as is `thread_count`.
  uint32_t device_count = 1;
  uint32_t thread_count = 1;
  uint64_t device_size = 4 * kGiB;
  uint32_t metadata_server_count = 3;
  uint32_t gateway_count = 1;
  uint32_t default_copy_count = kMinCopyCount;
  // 0 leaves the racks unnamed.
  uint32_t rack_count = 0;
  // 0 chooses free ports.
  uint32_t base_port = 0;
  bool prewrite = false;
  DeviceRateLimit rate_limit;
  Timing timing;
};

// Writes petal.toml, the keys and the nodes' directories into `directory`, which must hold no node.
// Metadata servers get the first ports, and storage servers one port per thread after them.
// Then come the metrics ports of the metadata servers, the gateways and the storage servers.
Status WriteClusterLayout(const std::filesystem::path& directory, const ClusterShape& shape);

// Removes petal.toml, the keys and the nodes' directories, with their data.
void RemoveClusterLayout(const std::filesystem::path& directory);

// Writes the directories of `count` more storage servers. They copy the settings of the last one,
// take the next free ports and join the racks that have the fewest servers.
StatusOr<std::vector<LocalNode>> AddServersToLayout(const std::filesystem::path& directory,
                                                    uint32_t count);

// Gives a stopped storage server the next free ports.
Status MoveServerToFreePorts(const LocalNode& node);

}  // namespace petal
