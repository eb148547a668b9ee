#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"
#include "base/units.h"
#include "cli/local/layout.h"
#include "cli/local/node.h"

namespace petal {

// A cluster whose nodes are processes on this machine, with their files in one directory. An
// operation fails once it has made no progress for `timeout`.
class LocalCluster {
 public:
  LocalCluster(const std::filesystem::path& directory, Duration timeout);

  const std::filesystem::path& GetDirectory() const { return directory_; }
  bool IsCreated() const;

  // Creates and starts a cluster, and waits until it is healthy. If a daemon refuses its settings,
  // removes the cluster again, so that the command can be repeated with other options.
  Status Create(const ClusterShape& shape) const;

  // Starts or resumes every node that is not running, and waits until the cluster is healthy.
  Status Start() const;

  // Starts the node, and waits until it listens. If it is running, it is stopped first; but unless
  // `disconnects_clients` is set, a gateway hands over to the new process if it can.
  Status RestartNode(const std::string& name, bool disconnects_clients) const;

  // Starts more storage servers and waits until they have joined; rebalancing continues after that.
  StatusOr<std::vector<LocalNode>> AddServers(uint32_t count, const std::string& request_id) const;

  Status Stop() const;

 private:
  StatusOr<std::vector<LocalNode>> ListNodes() const;
  Status WaitUntilHealthy(const std::vector<LocalNode>& nodes) const;
  Status WaitUntilJoined(const std::vector<LocalNode>& servers) const;

  std::filesystem::path directory_;
  Duration timeout_;
};

}  // namespace petal
