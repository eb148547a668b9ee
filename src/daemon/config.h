#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"
#include "protocol/cluster_options.h"

namespace petal {

// Reads a petal.toml. An error names the file, and the line and key where there is one.
StatusOr<ClusterOptions> LoadClusterConfig(const std::filesystem::path& path);

std::string GenerateClusterId();

// Fails for an invalid or repeated address.
Status CheckMetadataAddresses(const std::vector<std::string>& addresses);

// Returns the text of a petal.toml from which LoadClusterConfig reads `cluster`.
std::string FormatClusterConfig(const ClusterOptions& cluster);

}  // namespace petal
