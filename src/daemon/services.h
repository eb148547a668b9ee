#pragma once

#include <filesystem>

#include "base/status.h"
#include "daemon/daemon.h"
#include "protocol/cluster_options.h"

namespace petal {

// Each reads a node configuration file, and returns the services of that daemon, one per thread.
StatusOr<DaemonServices> ConfigureMetadataDaemon(const ClusterOptions& cluster,
                                                 const std::filesystem::path& path);
StatusOr<DaemonServices> ConfigureStorageDaemon(const ClusterOptions& cluster,
                                                const std::filesystem::path& path);
StatusOr<DaemonServices> ConfigureGatewayDaemon(const ClusterOptions& cluster,
                                                const std::filesystem::path& path);

// As ConfigureGatewayDaemon, for a process that takes over from the running gateway.
StatusOr<DaemonServices> ConfigureGatewaySuccessor(const ClusterOptions& cluster,
                                                   const std::filesystem::path& path);

}  // namespace petal
