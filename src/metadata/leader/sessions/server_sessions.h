#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/id_map.h"
#include "metadata/leader/membership/store_monitor.h"
#include "metadata/leader/reconfiguration/returned_replicas.h"
#include "protocol/channel.h"

namespace petal {

// The connection of one storage server thread, and the changes that it has not yet been sent.
struct ServerSession {
  std::string address;
  std::shared_ptr<Channel> channel;
  std::vector<StoreId> stores;
  // Of its registration. A store with a later incarnation belongs to another process.
  Epoch epoch = 0;
  bool is_subscribed = false;
  // The subscription follows the answer to the registration, so this includes one round trip.
  Time registration_time;
  Duration subscription_delay{};
  // Of its last heartbeat if that listed no working device; otherwise Time::min().
  Time device_failure_report_time = Time::min();
  // Of the last update.
  Epoch sent_epoch = 0;
  uint64_t sent_term_id = 0;
  Epoch sent_directory_epoch = 0;
  Epoch applied_epoch = 0;
  // With duplicates.
  std::vector<SegmentId> changed_segments;
  std::vector<DiskId> changed_disks;
  std::optional<EncodedChanges> encoded_changes;
  size_t sent_revocation_count = 0;
  // The labels of its working devices that were removed from the cluster.
  std::vector<std::string> removed_labels;
  // The stores that its server had, and that are on none of its present devices.
  std::vector<StoreId> unlisted_stores;
  // The UUIDs of its rolled-back stores whose host has reported the last epoch that they have seen.
  std::set<std::string> host_witnessed_uuids;
};

// Registers storage servers and keeps them informed of the segments that they hold.
class ServerSessions {
 public:
  // `disconnect` closes an accepted channel without an event.
  ServerSessions(LeaderContext& context, StoreMonitor& monitor,
                 std::function<void(Channel&)> disconnect);
  ~ServerSessions();

  Task<CallResult> Register(std::shared_ptr<Channel> channel, pb::RegisterServer request);
  // The two steps of a WorkQueue::Job.
  void EncodeSubscription(const Channel& channel, Epoch known_epoch);
  Status Subscribe(Channel& channel);
  // Does nothing if `address` has no session.
  void Close(const std::string& address);

  // These return null if there is no such session.
  ServerSession* FindSession(const Channel& channel);
  ServerSession* FindSession(const std::string& address);
  // Only a subscribed session of the store's present incarnation.
  ServerSession* FindSession(StoreId store);

  const IndexedMap<std::string, ServerSession>& GetSessions() const { return sessions_; }
  // The stores last registered at each address.
  const IndexedMap<std::string, std::set<StoreId>>& GetEndpoints() const { return endpoints_; }
  std::vector<StoreId> ListStores(const std::string& address) const {
    const auto endpoint = endpoints_.find(address);
    if (endpoint == endpoints_.end()) return {};
    return {endpoint->second.begin(), endpoint->second.end()};
  }

  void OnStoreChanged(StoreId store);
  void OnSegmentActivated(SegmentId id, const SegmentConfig& old_config);
  // The disk's layers have changed, or it is being deleted.
  void OnDiskChanged(const DiskState& disk);
  void UpdateAllSessions();
  // Sends the waiting changes now, unless the session has been sent all up to `epoch`.
  void FlushUpdate(ServerSession& session, Epoch epoch) {
    if (session.sent_epoch < epoch) SendUpdate(session);
  }

 private:
  void HaltIfBehind(const pb::RegisterServer& request);
  // A state without stores was either lost or is that of a new installation. So this halt ends
  // when the server stops, or one with only blank devices registers.
  void HaltWhileEmpty(const std::string& server_name);
  // Fails if `request` would take over the address of another server's stores without listening
  // there, or that of another process of the same server.
  Task<Status> CheckAddressIsFree(const Channel& requester, const pb::RegisterServer& request);
  ServerSession* MarkChanged(StoreId store);
  // Its epoch advances only if its content changes.
  const pb::StoreDirectory& GetStoreDirectory();
  void ScheduleUpdate(ServerSession& session);
  void EncodeChanges(ServerSession& session, bool is_complete = false) const;
  void SendUpdate(ServerSession& session);

  LeaderContext& context_;
  StoreMonitor& monitor_;
  ReturnedReplicas returned_replicas_{context_, monitor_};
  std::function<void(Channel&)> disconnect_;
  IndexedMap<std::string, ServerSession> sessions_;
  absl::flat_hash_map<const Channel*, ServerSession*> channel_sessions_;
  IdMap<StoreId, ServerSession*> store_sessions_;
  IndexedMap<std::string, std::set<StoreId>> endpoints_;
  std::map<StoreId, std::string> store_addresses_;
  pb::StoreDirectory directory_;
  // Any command may change their entries in the directory.
  std::set<StoreId> replaced_stores_;
  bool is_directory_outdated_ = true;
  Epoch directory_check_epoch_ = 0;
  // Ends the halt of HaltWhileEmpty.
  Timer resume_timer_{context_.node.loop};
};

}  // namespace petal
