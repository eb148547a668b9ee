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
  const OwnerReports& GetOwnerReports() const { return owner_reports_; }
  // Returns whether `gateway` has stayed in contact long enough to have sent all its reports.
  bool HasSurveyedGateway(const std::string& gateway) const {
    return surveyed_gateways_.contains(gateway);
  }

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

 private:
  void HandleRequest(Channel& channel, const pb::Request& request);
  Task<Status> FetchInventories(SurveyedStores& stores, pb::RecoveryRequest action);
  Task<> AddStore(SurveyedStore store);
  Task<> QueryGateway(std::shared_ptr<Channel> channel, uint64_t request_id);
  Task<StatusOr<GlobalState>> LoadBackup(const SurveyedStore& store);
  Future<CallResult> CallStore(const SurveyedStore& store, pb::RecoveryRequest action);
  Future<CallResult> FetchBackupChunk(const SurveyedStore& store, uint32_t index);

  Node& node_;
  ChannelListener listener_;
  std::map<std::string, std::shared_ptr<Channel>> channels_;
  SurveyedStores stores_;
  SurveyedStores silent_stores_;
  OwnerReports owner_reports_;
  std::map<std::string, Time> first_gateway_contacts_;
  std::set<std::string> surveyed_gateways_;
  Status duplicate_error_;
  std::set<std::string> pending_uuids_;
  // The epoch of each backup that has not been tried, and its store's UUID.
  std::set<std::pair<Epoch, std::string>> backups_;
  TaskScope tasks_;
};

}  // namespace petal
