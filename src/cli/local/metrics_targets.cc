#include "cli/local/metrics_targets.h"

#include "cli/local/node.h"
#include "cli/output.h"
#include "daemon/node_config.h"
#include "runtime/files.h"

namespace petal {
namespace {

StatusOr<std::string> LoadMetricsAddress(const LocalNode& node) {
  const auto get_address = [](const auto& config) -> StatusOr<std::string> {
    if (!config.ok()) return config.status();
    return config->metrics_address;
  };
  if (node.role == pb::ROLE_METADATA) return get_address(LoadMetadataConfig(node.GetConfigPath()));
  if (node.role == pb::ROLE_STORAGE) return get_address(LoadStorageConfig(node.GetConfigPath()));
  return get_address(LoadGatewayConfig(node.GetConfigPath()));
}

}  // namespace

std::filesystem::path GetMetricsTargetsPath(const std::filesystem::path& cluster_directory) {
  return cluster_directory / "metrics-targets.json";
}

Status WriteMetricsTargets(const std::filesystem::path& cluster_directory) {
  Json groups = Json::array();
  for (const LocalNode& node : ListLocalNodes(cluster_directory)) {
    PETAL_ASSIGN_OR_RETURN(const std::string address, LoadMetricsAddress(node));
    if (address.empty()) continue;
    groups.push_back({{"targets", Json::array({address})},
                      {"labels", {{"node", node.GetName()}, {"role", GetRoleName(node.role)}}}});
  }
  return WriteFile(GetMetricsTargetsPath(cluster_directory), groups.dump(2) + "\n");
}

}  // namespace petal
