#include "metadata/leader/membership/last_server_finder.h"

#include <algorithm>

namespace petal {
namespace {

// These limit the TLS handshakes. The servers of a larger cluster announce themselves in turns.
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

void LastServerFinder::RecordReport(const pb::ServerReachability& report) {
  if (report.reached_servers_size() == 1 ||
      (report.reached_servers().empty() && !report.unreached_endpoints().empty())) {
    admission_time_ = context_.GetTime();
  }
}

void LastServerFinder::AddAddresses(const std::string& server_name, pb::Response& response) {
  const GlobalState& state = context_.state;
  const pb::ServerRecord* server = state.FindServer(server_name);
  if (server == nullptr) return;
  const size_t group_count = (state.servers.size() - 1) / kMaxAnnouncerCount + 1;
  const auto rotation_count =
      static_cast<size_t>(context_.GetTime().time_since_epoch() / kAnnouncerRotationInterval);
  if ((server->id() + rotation_count) % group_count != 0) return;
  if (context_.GetTime() >= next_scan_time_) ScanDisks();
  for (const auto& [address, id] : last_servers_) {
    if (id != server->id()) response.add_last_server_addresses(address);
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
