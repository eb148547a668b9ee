#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <set>
#include <string>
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
  std::map<std::string, std::atomic<bool>> is_running;
  std::atomic<uint64_t> registration_count = 0;
};

// Every replica is empty, so it is synced as soon as it joins.
class EmulatedServer final : private LeaderLink::Delegate {
 public:
  // `boot_id` must be one more than that of the server's previous process.
  EmulatedServer(Node node, SharedState& shared, const std::string& address, std::string rack,
                 uint64_t boot_id);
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
  uint64_t commit_counter_ = 0;
  Time disk_usage_time_;
  ChannelListener listener_;
  LeaderLink leader_{node_, *this};
};

// Suspects every server in a write set that does not run, as a gateway with busy disks does.
class EmulatedGateway final : private LeaderLink::Delegate {
 public:
  EmulatedGateway(Node node, SharedState& shared);

  // Returns how many segments it owns, or 0 unless all members of their write sets run under the
  // incarnations in its views.
  size_t CountServedSegments();

 private:
  struct Member {
    StoreId store;
    Epoch incarnation;
    const std::string* address;
  };

  Task<Status> Register(Channel& channel) override;
  pb::Request BuildHeartbeat() override;
  void ApplyUpdate(const pb::MapUpdate& update) override;
  void HandleLeaderRequest(Channel& channel, const pb::Request& request) override;
  const std::vector<Member>& ListMembers();
  Task<> ReportSuspects();

  Node node_;
  SharedState& shared_;
  const uint64_t instance_ = std::hash<std::string>()(node_.name);
  std::map<SegmentId, SegmentView> views_;
  // Of the owned segments; rebuilt when empty. Scans of views_ would evict the leader from the
  // cache.
  std::vector<Member> members_;
  size_t owned_count_ = 0;
  // When each server that does not run was first noticed.
  std::map<std::string, Time> failure_times_;
  LeaderLink leader_{node_, *this};
  SuspectReporter reporter_{node_, leader_};
  TaskScope tasks_;
};

}  // namespace petal::leader_load
