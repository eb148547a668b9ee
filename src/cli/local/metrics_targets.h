#pragma once

#include <filesystem>

#include "base/status.h"

namespace petal {

std::filesystem::path GetMetricsTargetsPath(const std::filesystem::path& cluster_directory);

// Lists the metrics address of each node, in the format of Prometheus's file_sd_configs.
Status WriteMetricsTargets(const std::filesystem::path& cluster_directory);

}  // namespace petal
