#pragma once

#include <filesystem>
#include <vector>

#include "base/status.h"
#include "cli/daemon/daemon.h"
#include "protocol/cluster_options.h"

namespace petal {

// Each reads a node configuration file, and returns the services of that daemon, one per thread.
StatusOr<std::vector<ServiceStarter>> ConfigureMetadataDaemon(const ClusterOptions& cluster,
                                                              const std::filesystem::path& path);
StatusOr<std::vector<ServiceStarter>> ConfigureStorageDaemon(const ClusterOptions& cluster,
                                                             const std::filesystem::path& path);
StatusOr<std::vector<ServiceStarter>> ConfigureGatewayDaemon(const ClusterOptions& cluster,
                                                             const std::filesystem::path& path);

}  // namespace petal
