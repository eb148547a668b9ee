#include "cli/local/local_cluster.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <algorithm>
#include <csignal>
#include <functional>
#include <thread>

#include "base/parse.h"
#include "cli/admin/admin_call.h"
#include "cli/admin/format.h"
#include "cli/credentials/authority.h"
#include "cli/local/process.h"
#include "cli/local/supervisor.h"
#include "daemon/config.h"
#include "daemon/credential_files.h"
#include "daemon/handover/handover_offer.h"
#include "daemon/node_config.h"
#include "runtime/files.h"

namespace petal {
namespace {

// Returns what is still missing, or an empty string. A change in the text counts as progress.
using ResponseCheck = std::function<std::string(const pb::AdminResponse&)>;

// Repeats `request` until `check` passes. Fails if one of `nodes` exits.
Status PollCluster(const std::vector<LocalNode>& nodes, const pb::AdminRequest& request,
                   const ResponseCheck& check, Duration timeout) {
  PETAL_ASSIGN_OR_RETURN(
      const ClusterOptions cluster,
      LoadClusterWithCredential(GetClusterConfigPath(nodes.front().cluster_directory)));
  std::vector<std::string> seen_states;
  Time deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    const auto response = CallAdminBlocking(cluster, request, std::min<Duration>(timeout, 2s));
    PETAL_ASSIGN_OR_RETURN(const auto stopped_nodes, ResumeAndListStoppedNodes(nodes));
    if (!stopped_nodes.empty()) {
      return absl::AbortedError(fmt::format("{} has exited; see {}", stopped_nodes[0].GetName(),
                                            stopped_nodes[0].GetLogPath().string()));
    }
    const std::string state = response.ok() ? check(*response) : GetMessage(response.status());
    if (state.empty()) return absl::OkStatus();
    const Time now = std::chrono::steady_clock::now();
    if (std::ranges::find(seen_states, state) == seen_states.end()) {
      seen_states.push_back(state);
      deadline = now + timeout;
    } else if (now >= deadline) {
      return absl::DeadlineExceededError(
          fmt::format("the nodes are running, but made no progress for {}: {}; see 'petal status'",
                      FormatDuration(timeout), state));
    }
    std::this_thread::sleep_for(25ms);
  }
}

StatusOr<size_t> CountDevices(const std::vector<LocalNode>& nodes) {
  size_t device_count = 0;
  for (const LocalNode& node : SelectNodes(nodes, pb::ROLE_STORAGE)) {
    PETAL_ASSIGN_OR_RETURN(const StorageConfig config, LoadStorageConfig(node.GetConfigPath()));
    device_count += config.devices.size();
  }
  return device_count;
}

std::string DescribeMissingDevices(size_t up_count, size_t expected_count) {
  if (up_count >= expected_count) return "";
  return fmt::format("{} of {} devices are up", up_count, expected_count);
}

// Between the choice of a free port and the server's bind, another listener can take it, as can any
// outgoing connection if it lies in the ephemeral range. Such a server moves to other ports.
Status StartNewServers(std::vector<LocalNode> servers, Duration timeout) {
  constexpr int kMaxAttemptCount = 4;
  for (int attempt = 1;; ++attempt) {
    Status status = StartNodes(servers, timeout);
    if (!absl::IsFailedPrecondition(status) || attempt == kMaxAttemptCount) return status;
    PETAL_ASSIGN_OR_RETURN(servers, ResumeAndListStoppedNodes(servers));
    for (const LocalNode& server : servers) PETAL_RETURN_IF_ERROR(MoveServerToFreePorts(server));
  }
}

// Returns false if `node` is not a running gateway, or needs a restart for its release or settings.
bool CanHandOver(const LocalNode& node) {
  if (node.role != pb::ROLE_GATEWAY) return false;
  const auto stopped_nodes = ResumeAndListStoppedNodes({node});
  if (!stopped_nodes.ok() || !stopped_nodes->empty()) return false;
  const auto cluster = LoadClusterConfig(GetClusterConfigPath(node.cluster_directory));
  const auto config = LoadGatewayConfig(node.GetConfigPath());
  // The new process reports an invalid configuration, while the old one continues.
  return !cluster.ok() || !config.ok() || RequestHandoverOffer(cluster->cluster_id, *config).ok();
}

// Serializes the commands that add nodes to `directory`, until the result is closed.
StatusOr<FileDescriptor> LockDirectory(const std::filesystem::path& directory) {
  PETAL_ASSIGN_OR_RETURN(FileDescriptor file, OpenFile(directory, O_RDONLY | O_DIRECTORY));
  if (flock(file.Get(), LOCK_EX) != 0) return MakeFileError("lock", directory);
  return file;
}

}  // namespace

LocalCluster::LocalCluster(const std::filesystem::path& directory, Duration timeout)
    : directory_(std::filesystem::weakly_canonical(std::filesystem::absolute(directory))),
      timeout_(timeout) {}

bool LocalCluster::IsCreated() const {
  return std::filesystem::exists(GetClusterConfigPath(directory_));
}

Status LocalCluster::Create(const ClusterShape& shape) const {
  PETAL_RETURN_IF_ERROR(CreateDirectories(directory_));
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(directory_));
  if (const std::vector<LocalNode> nodes = ListLocalNodes(directory_); !nodes.empty()) {
    return absl::AlreadyExistsError(fmt::format(
        "{} already exists; use another --dir, or remove it", nodes[0].GetDirectory().string()));
  }
  PETAL_RETURN_IF_ERROR(Authority::CheckAbsent(directory_));
  if (Status status = WriteClusterLayout(directory_, shape); !status.ok()) {
    RemoveClusterLayout(directory_);
    return status;
  }
  const std::vector<LocalNode> nodes = ListLocalNodes(directory_);
  if (Status status = StartNodes(nodes, shape.prewrite ? 24h : timeout_); !status.ok()) {
    PETAL_RETURN_IF_ERROR(StopCluster(nodes));
    if (absl::IsFailedPrecondition(status)) RemoveClusterLayout(directory_);
    return status;
  }
  return WaitUntilHealthy(nodes);
}

Status LocalCluster::Start() const {
  PETAL_ASSIGN_OR_RETURN(auto nodes, ListNodes());
  std::erase_if(nodes, std::mem_fn(&LocalNode::IsRemoved));
  PETAL_ASSIGN_OR_RETURN(const auto stopped_nodes, ResumeAndListStoppedNodes(nodes));
  PETAL_RETURN_IF_ERROR(StartNodes(stopped_nodes, timeout_));
  return WaitUntilHealthy(nodes);
}

Status LocalCluster::RestartNode(const std::string& name, bool disconnects_clients) const {
  PETAL_ASSIGN_OR_RETURN(const auto nodes, ListNodes());
  const auto node = std::ranges::find(nodes, name, &LocalNode::GetName);
  if (node == nodes.end()) {
    return absl::NotFoundError(
        fmt::format("{} has no node '{}'; use the name of a directory in it, such as {}",
                    directory_.string(), name, nodes.front().GetName()));
  }
  if (!disconnects_clients && CanHandOver(*node)) {
    PETAL_ASSIGN_OR_RETURN(const FileDescriptor ready_pipe,
                           SpawnDaemon(*node, /*takes_over=*/true));
    return WaitUntilReady(*node, ready_pipe, std::chrono::steady_clock::now() + timeout_);
  }
  PETAL_RETURN_IF_ERROR(StopNodes({*node}, SIGTERM));
  return StartNodes({*node}, timeout_);
}

StatusOr<std::vector<LocalNode>> LocalCluster::AddServers(uint32_t count,
                                                          const std::string& request_id) const {
  PETAL_RETURN_IF_ERROR(ListNodes().status());
  PETAL_ASSIGN_OR_RETURN(const FileDescriptor lock, LockDirectory(directory_));
  // Nothing is added to a cluster that is down.
  PETAL_ASSIGN_OR_RETURN(const auto cluster,
                         LoadClusterWithCredential(GetClusterConfigPath(directory_)));
  PETAL_RETURN_IF_ERROR(FetchClusterStatus(cluster, std::min<Duration>(timeout_, 10s)).status());

  // These files in a server's directory name the request that has added it.
  constexpr const char* kRequestFile = "request";
  constexpr const char* kFinishedRequestFile = "finished-request";
  const std::string request = fmt::format("{} {}", count, request_id);
  std::vector<LocalNode> servers;
  bool is_finished = false;
  for (const LocalNode& node : SelectNodes(ListLocalNodes(directory_), pb::ROLE_STORAGE)) {
    const auto has_request = [&](const char* file) {
      return ReadFile(node.GetDirectory() / file).value_or("") == request;
    };
    is_finished |= has_request(kFinishedRequestFile);
    if (has_request(kRequestFile)) servers.push_back(node);
  }
  if (is_finished) return servers;
  if (servers.size() < count) {
    PETAL_ASSIGN_OR_RETURN(const auto added,
                           AddServersToLayout(directory_, count - servers.size()));
    servers.insert(servers.end(), added.begin(), added.end());
  }
  const auto record_request = [&](const char* file) {
    Status status;
    for (const LocalNode& node : servers) {
      if (!request_id.empty()) status.Update(WriteFile(node.GetDirectory() / file, request));
    }
    return status;
  };
  PETAL_RETURN_IF_ERROR(record_request(kRequestFile));
  PETAL_ASSIGN_OR_RETURN(auto stopped_servers, ResumeAndListStoppedNodes(servers));
  PETAL_RETURN_IF_ERROR(StartNewServers(std::move(stopped_servers), timeout_));
  PETAL_RETURN_IF_ERROR(WaitUntilJoined(servers));
  PETAL_RETURN_IF_ERROR(record_request(kFinishedRequestFile));
  return servers;
}

Status LocalCluster::Stop() const {
  PETAL_ASSIGN_OR_RETURN(const auto nodes, ListNodes());
  return StopCluster(nodes);
}

StatusOr<std::vector<LocalNode>> LocalCluster::ListNodes() const {
  if (IsCreated()) {
    if (std::vector<LocalNode> nodes = ListLocalNodes(directory_); !nodes.empty()) return nodes;
    return absl::FailedPreconditionError(fmt::format(
        "{} has a petal.toml but no local nodes; for a local cluster, use another --dir",
        directory_.string()));
  }
  return absl::NotFoundError(fmt::format(
      "{0} holds no local cluster; create one with 'petal cluster up --dir {0} --servers 3'",
      directory_.string()));
}

Status LocalCluster::WaitUntilHealthy(const std::vector<LocalNode>& nodes) const {
  PETAL_ASSIGN_OR_RETURN(const size_t device_count, CountDevices(nodes));
  const std::vector<LocalNode> gateways = SelectNodes(nodes, pb::ROLE_GATEWAY);
  const auto check = [&](const pb::AdminResponse& response) -> std::string {
    const pb::ClusterStatus& status = response.status();
    for (const pb::MetadataServerInfo& server : status.metadata_servers()) {
      if (IsVoting(server)) continue;
      return fmt::format("the state of metadata server {} is {}", server.address(), server.state());
    }
    std::string missing = DescribeMissingDevices(status.up_device_count(), device_count);
    if (!missing.empty()) return missing;
    for (const LocalNode& node : gateways) {
      const auto gateway =
          std::ranges::find(status.gateways(), node.GetName(), &pb::GatewayInfo::name);
      if (gateway == status.gateways().end() || !gateway->connected()) {
        return fmt::format("{} is not connected", node.GetName());
      }
    }
    if (status.health() == "ok") return "";
    return fmt::format("health is {} after {} bytes of repair", status.health(),
                       status.repair_bytes_total());
  };
  pb::AdminRequest request;
  request.mutable_get_status();
  return PollCluster(nodes, request, check, timeout_);
}

Status LocalCluster::WaitUntilJoined(const std::vector<LocalNode>& servers) const {
  PETAL_ASSIGN_OR_RETURN(const size_t device_count, CountDevices(servers));
  const auto check = [&](const pb::AdminResponse& response) {
    size_t up_device_count = 0;
    for (const pb::ServerInfo& server : response.servers()) {
      if (std::ranges::find(servers, server.name(), &LocalNode::GetName) == servers.end()) continue;
      up_device_count += SumDevices(server).up_device_count;
    }
    return DescribeMissingDevices(up_device_count, device_count);
  };
  pb::AdminRequest request;
  request.mutable_list_servers();
  return PollCluster(servers, request, check, timeout_);
}

}  // namespace petal
