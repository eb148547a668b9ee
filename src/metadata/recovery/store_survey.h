#pragma once

#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>

#include "metadata/recovery/state_rebuilder.h"
#include "protocol/channel_listener.h"

namespace petal {

// Finds and queries the stores of a cluster without a leader. It listens at a metadata server's
// address, where every storage server and gateway tries to register.
class StoreSurvey {
 public:
  // Longer than the interval at which nodes look for a leader.
  static constexpr Duration kMinSurveyTime = 3s;

  explicit StoreSurvey(Node& node);

  Status Listen(const std::string& address) { return listener_.Listen(address); }

  // The working stores that have answered so far.
  const SurveyedStores& GetStores() const { return stores_; }
  // Those that their servers have named, but that have failed or not yet answered.
  const SurveyedStores& GetSilentStores() const { return silent_stores_; }
  // Includes the watermarks that gateways have retained for the installation of `members`.
  OwnerReports BuildOwnerReports(const SurveyedStores& members) const;
  // The last map update of each gateway.
  const std::map<std::string, pb::HistoryPosition>& GetGatewayPositions() const {
    return gateway_positions_;
  }
  // Returns whether every thread of `gateway` has sent all its reports.
  bool HasSurveyedGateway(const std::string& gateway) const;
  // Those that have tried to register, except for library clients.
  std::set<std::string> ListRunningGateways() const;

  // Fails if two addresses have named the same store.
  const Status& GetDuplicateError() const { return duplicate_error_; }

  // Replaces `state` by the newest intact backup of its installation on those stores, if that is
  // newer.
  Task<> LoadNewerBackup(GlobalState& state);

  // Refuses the credentials with `serials`, and forgets the stores of servers that used one.
  // Returns whether there were such stores.
  bool RevokeCredentials(std::span<const uint64_t> serials);

  // Sets the inventory of each of `stores`.
  Task<Status> ListInventories(SurveyedStores& stores);
  // Fences each of `stores`, and sets its inventory.
  Task<Status> FenceStores(SurveyedStores& stores, Epoch fence_epoch);
  // `store` must be fenced. Succeeds once the deletion is durable.
  Task<Status> DropReplicas(const SurveyedStore& store, pb::RecoveryRequest::Segments segments);

 private:
  struct GatewayContact {
    Time first_time;
    Time last_time;
    // It registers even if the recovery has read watermarks of its earlier processes.
    bool must_register = false;
    // Of its latest process; empty if it has sent none.
    pb::RegisterGateway registration;
    std::set<uint32_t> reported_shards;
  };

  void HandleGatewayRequest(Channel& channel, const pb::Request& request);
  Task<Status> FetchOwnerReports(Channel& channel);
  void HandleRequest(Channel& channel, const pb::Request& request);
  Task<Status> FetchInventories(SurveyedStores& stores, pb::RecoveryRequest action);
  Task<> AddStore(SurveyedStore store);
  Task<> QueryGateway(std::shared_ptr<Channel> channel, pb::Request request);
  Task<StatusOr<GlobalState>> LoadBackup(const SurveyedStore& store);
  Future<CallResult> CallStore(const SurveyedStore& store, pb::RecoveryRequest action);
  Future<CallResult> FetchBackupChunk(const SurveyedStore& store, uint32_t index);

  Node& node_;
  ChannelListener listener_;
  std::map<std::string, std::shared_ptr<Channel>> channels_;
  SurveyedStores stores_;
  SurveyedStores silent_stores_;
  OwnerReports owner_reports_;
  // By installation ID.
  std::map<uint64_t, OwnerReports> retained_reports_;
  std::map<std::string, pb::HistoryPosition> gateway_positions_;
  std::map<std::string, GatewayContact> gateway_contacts_;
  Status duplicate_error_;
  std::set<std::string> pending_uuids_;
  // The epoch of each backup that has not been tried, and its store's UUID.
  std::set<std::pair<Epoch, std::string>> backups_;
  TaskScope tasks_;
};

}  // namespace petal
