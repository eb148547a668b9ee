#include "cli/local/node.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>

#include "runtime/files.h"

namespace petal {
namespace {

// In data/, because a server whose data/ is emptied may join again.
constexpr const char* kRemovalMarker = "data/removed";

}  // namespace

std::filesystem::path GetClusterConfigPath(const std::filesystem::path& cluster_directory) {
  return cluster_directory / "petal.toml";
}

std::string LocalNode::GetName() const { return fmt::format("{}-{}", GetRoleName(role), index); }

std::vector<LocalNode> ListLocalNodes(const std::filesystem::path& cluster_directory) {
  std::vector<LocalNode> nodes;
  for (const auto& entry : std::filesystem::directory_iterator(cluster_directory)) {
    const std::string name = entry.path().filename();
    uint32_t index = 0;
    if (!absl::SimpleAtoi(name.substr(name.find('-') + 1), &index)) continue;
    for (const pb::Role role : {pb::ROLE_METADATA, pb::ROLE_STORAGE, pb::ROLE_GATEWAY}) {
      const LocalNode node{.cluster_directory = cluster_directory, .role = role, .index = index};
      if (node.GetName() == name) nodes.push_back(node);
    }
  }
  std::ranges::sort(nodes);
  return nodes;
}

Status MarkLocalServerRemoved(const std::filesystem::path& cluster_directory,
                              const std::string& name) {
  const std::filesystem::path directory = cluster_directory / name;
  std::error_code error;
  if (!std::filesystem::exists(directory / "node.toml", error)) return absl::OkStatus();
  const std::filesystem::path marker = directory / kRemovalMarker;
  PETAL_RETURN_IF_ERROR(CreateDirectories(marker.parent_path()));
  return WriteFile(marker, "");
}

bool LocalNode::IsRemoved() const {
  return std::filesystem::exists(GetDirectory() / kRemovalMarker);
}

std::vector<LocalNode> SelectNodes(std::vector<LocalNode> nodes, pb::Role role) {
  std::erase_if(nodes, [role](const LocalNode& node) { return node.role != role; });
  return nodes;
}

}  // namespace petal
