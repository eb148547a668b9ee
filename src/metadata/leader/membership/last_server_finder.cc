#include "metadata/leader/membership/last_server_finder.h"

#include <algorithm>

namespace petal {
namespace {

// These limit the TLS handshakes. The nodes of a larger cluster get the addresses in turns.
constexpr size_t kMaxLastServerAddressCount = 32;
constexpr size_t kMaxAnnouncerCount = 32;
constexpr Duration kAnnouncerRotationInterval = 4s;
// Longer than the detection of a partition, during which a gateway can miss the next report.
constexpr Duration kAdmissionMemory = 5s;
constexpr Duration kScanIntervalPerDisk = 100us;

bool HasCurrentReplicaOnOtherServer(const GlobalState& state, const SegmentConfig& config,
                                    StoreId store) {
  return std::ranges::any_of(config.replicas, [&](const ReplicaEntry& entry) {
    return entry.IsCurrent() &&
           state.store_boots.at(entry.store).server != state.store_boots.at(store).server;
  });
}

}  // namespace

void LastServerFinder::AddAddressesForServer(const std::string& server_name,
                                             pb::Response& response) {
  if (const pb::ServerRecord* server = context_.state.FindServer(server_name))
    AddAddresses(server->id(), context_.state.servers.size(), server->id(), response);
}

void LastServerFinder::AddAddressesForGateway(uint64_t instance, pb::Response& response) {
  const pb::ServerReachability& report = response.server_reachability();
  // With any other report, the gateway contacts every server that the leader does not reach.
  if (report.reached_servers().empty() && report.unreached_endpoints().empty())
    return AddAddresses(instance, context_.state.gateways.size(), /*own_server=*/0, response);
  if (report.reached_servers_size() < 2) admission_time_ = context_.GetTime();
}

void LastServerFinder::AddAddresses(uint64_t node_index, size_t node_count, ServerId own_server,
                                    pb::Response& response) {
  const size_t group_count = (node_count - 1) / kMaxAnnouncerCount + 1;
  const auto rotation_count =
      static_cast<size_t>(context_.GetTime().time_since_epoch() / kAnnouncerRotationInterval);
  if ((node_index + rotation_count) % group_count != 0) return;
  if (context_.GetTime() >= next_scan_time_) ScanDisks();
  for (const auto& [address, id] : last_servers_) {
    if (id != own_server) response.add_last_server_addresses(address);
  }
}

// The write sets are no criterion, because the owner may have missed the addition of a spare.
void LastServerFinder::ScanDisks() {
  const GlobalState& state = context_.state;
  const Time now = context_.GetTime();
  next_scan_time_ = now + kScanIntervalPerDisk * static_cast<int64_t>(state.disks.size());
  const bool has_recent_admission = admission_time_ > now - kAdmissionMemory;
  last_servers_.clear();
  for (const auto& [id, disk] : state.disks) {
    const std::string& owner = disk.record.owner();
    if (owner.empty() || (!has_recent_admission && gateways_.IsConnected(owner, id))) continue;
    for (const SegmentRecord& segment : disk.segments) {
      for (const ReplicaEntry& entry : segment.config.replicas) {
        if (!entry.IsCurrent() ||
            HasCurrentReplicaOnOtherServer(state, segment.config, entry.store))
          continue;
        // A server that is up carries its gateways' tunnels.
        if (!has_recent_admission && monitor_.IsUp(entry.store)) continue;
        last_servers_[state.GetAddress(entry.store)] = state.store_boots.at(entry.store).server;
        if (last_servers_.size() == kMaxLastServerAddressCount) return;
      }
    }
  }
}

}  // namespace petal
