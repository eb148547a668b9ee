#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <unordered_map>
#include <vector>

#include "client/routing/suspect_reporter.h"
#include "protocol/channel_listener.h"
#include "protocol/leader_link.h"
#include "protocol/segment_config.h"

// Storage servers and gateways that send the leader what real ones do, but have no devices and no
// connections to each other.
namespace petal::leader_load {

inline constexpr uint32_t kDevicesPerServer = 12;

// What all threads share.
struct SharedState {
  explicit SharedState(size_t server_count) : incarnations(server_count * kDevicesPerServer + 1) {}

  // By StoreId; 0 while the store's process does not run.
  std::vector<std::atomic<Epoch>> incarnations;
  // By address.
  std::unordered_map<std::string, std::atomic<bool>> is_running;
  std::atomic<uint64_t> registration_count = 0;
  std::atomic<uint64_t> kill_count = 0;
  // The views that gateways have received.
  std::atomic<uint64_t> view_count = 0;
};

// The owned segments of one gateway or of all.
struct SegmentProgress {
  // Those whose write set runs under the incarnations in the owner's view, and when the last of
  // them got such a view.
  size_t served_count = 0;
  Time served_time;
  // When the last view of any kind arrived.
  Time view_time;

  void Merge(const SegmentProgress& other) {
    served_count += other.served_count;
    served_time = std::max(served_time, other.served_time);
    view_time = std::max(view_time, other.view_time);
  }
};

// Every replica is empty, so it is synced as soon as it joins.
class EmulatedServer final : private LeaderLink::Delegate {
 public:
  EmulatedServer(Node node, SharedState& shared, const pb::RegisterServer& registration);
  ~EmulatedServer() override;

 private:
  struct Store {
    std::map<SegmentId, SegmentConfig> configs;
    std::set<SegmentId> synced;
  };

  Task<Status> Register(Channel& channel) override;
  pb::Request BuildHeartbeat() override;
  void ApplyUpdate(const pb::MapUpdate& update) override;
  void HandleLeaderRequest(Channel& channel, const pb::Request& request) override;
  pb::Response BuildSealReports(const pb::Seal& seal) const;
  void ApplyConfig(StoreId id, SegmentId segment, const SegmentConfig& config);

  Node node_;
  SharedState& shared_;
  pb::Request registration_;
  std::map<StoreId, Store> stores_;
  absl::flat_hash_map<SegmentId, absl::InlinedVector<StoreId, 2>> holders_;
  uint64_t commit_counter_ = 0;
  Time disk_usage_time_;
  ChannelListener listener_;
  LeaderLink leader_{node_, *this};
};

// Suspects every server in a write set that does not run, as a gateway with busy disks does.
class EmulatedGateway final : private LeaderLink::Delegate {
 public:
  EmulatedGateway(Node node, SharedState& shared);

  static pb::RegisterGateway BuildRegistration(const std::string& name);

  SegmentProgress GetProgress();

 private:
  Task<Status> Register(Channel& channel) override;
  pb::Request BuildHeartbeat() override;
  void ApplyUpdate(const pb::MapUpdate& update) override;
  void HandleLeaderRequest(Channel& channel, const pb::Request& request) override;
  void HandleHeartbeatResponse(const pb::Response& response) override;
  Task<> CommitSnapshot(pb::DiskView disk);
  // Updates unserved_ and failed_servers_.
  void CheckView(const SegmentView& view);
  void CheckViewsAfterKills();
  Task<> ReportSuspects();

  Node node_;
  SharedState& shared_;
  struct FailedServer {
    Time notice_time;
    size_t segment_count = 0;
  };

  // Of the owned segments.
  absl::flat_hash_map<SegmentId, SegmentView> views_;
  // For each segment that is not served, the addresses of its failed members.
  absl::flat_hash_map<SegmentId, std::vector<std::string>> unserved_;
  absl::flat_hash_map<std::string, FailedServer> failed_servers_;
  // Every store that a view has named.
  absl::flat_hash_set<StoreId> used_stores_;
  uint32_t server_sample_size_ = 0;
  uint64_t checked_kill_count_ = 0;
  SegmentProgress progress_;
  LeaderLink leader_{node_, *this};
  SuspectReporter reporter_{node_, leader_};
  TaskScope tasks_;
};

}  // namespace petal::leader_load
