#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"
#include "protocol/authorization.h"

namespace petal {

std::filesystem::path GetClusterConfigPath(const std::filesystem::path& cluster_directory);

// A node of a local cluster, and the paths of its files.
struct LocalNode {
  std::filesystem::path cluster_directory;
  pb::Role role = pb::ROLE_STORAGE;
  uint32_t index = 0;

  // Such as "storage-0".
  std::string GetName() const;
  std::filesystem::path GetDirectory() const { return cluster_directory / GetName(); }
  std::filesystem::path GetConfigPath() const { return GetDirectory() / "node.toml"; }
  std::filesystem::path GetPidPath() const { return GetDirectory() / "pid"; }
  std::filesystem::path GetLogPath() const { return GetDirectory() / "log"; }

  // MarkLocalServerRemoved was called for it, and its data directory has not been emptied since.
  bool IsRemoved() const;

  auto operator<=>(const LocalNode&) const = default;
};

// Returns the nodes that have a directory in `cluster_directory`, ordered by role and index.
std::vector<LocalNode> ListLocalNodes(const std::filesystem::path& cluster_directory);

// Keeps `cluster up` from starting the server. Does nothing unless it is a local node.
Status MarkLocalServerRemoved(const std::filesystem::path& cluster_directory,
                              const std::string& name);

std::vector<LocalNode> SelectNodes(std::vector<LocalNode> nodes, pb::Role role);

}  // namespace petal
