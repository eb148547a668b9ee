#include "metadata/leader/returned_replicas.h"

#include <algorithm>

#include "base/coverage.h"
#include "metadata/recovery/surveyed_store.h"
#include "protocol/conversions.h"

namespace petal {
namespace {

// Also true while a new leader does not know. A needless entry is dropped again.
bool MayBeUnavailable(const GlobalState& state, const StoreMonitor& monitor,
                      const SegmentRecord& segment) {
  return std::ranges::none_of(segment.config.replicas, [&](const ReplicaEntry& entry) {
    return entry.state == ReplicaState::kCurrent && monitor.IsUp(entry.store) &&
           entry.incarnation == state.store_boots.at(entry.store).incarnation;
  });
}

bool MayHaveUnavailableSegment(const GlobalState& state, const StoreMonitor& monitor) {
  for (const auto& [id, disk] : state.disks) {
    for (const SegmentRecord& segment : disk.segments) {
      if (MayBeUnavailable(state, monitor, segment)) return true;
    }
  }
  return false;
}

// Returns 0 unless the store may hold a replica that was dropped.
StoreId FindReturnedStore(const GlobalState& state, const pb::RegisterServer::Store& description) {
  const auto id = state.store_ids.find(description.uuid());
  const Epoch update_epoch = description.last_update().epoch();
  // A metadata recovery drops only replicas of a history that it has superseded.
  if (id == state.store_ids.end() || description.has_failed() || update_epoch == 0 ||
      IsBeforeRecovery(update_epoch, state.epoch)) {
    return 0;
  }
  const StoreState& store = state.stores.at(id->second);
  // A store that was replaced and forgotten returns with a new identifier, and without segments.
  return store.removal_epoch > update_epoch || store.segments.empty() ? id->second : 0;
}

}  // namespace

Task<Status> KeepReturnedReplicas(LeaderContext& context, const StoreMonitor& monitor,
                                  Channel& channel, const pb::RegisterServer& registration) {
  const GlobalState& state = context.state;
  if (state.feature_level < kFeatureLevelV05) co_return absl::OkStatus();
  std::vector<std::pair<StoreId, Future<CallResult>>> inventories;
  for (const pb::RegisterServer::Store& description : registration.stores()) {
    const StoreId store = FindReturnedStore(state, description);
    if (store == 0 || !MayHaveUnavailableSegment(state, monitor)) continue;
    pb::Request request;
    request.mutable_recovery()->set_store_uuid(description.uuid());
    request.mutable_recovery()->set_list_inventory(true);
    inventories.emplace_back(store, channel.Call(request, context.node.GetTiming().device_timeout));
  }
  pb::Command command;
  for (auto& entry : inventories) {
    const StoreId store = entry.first;
    Future<CallResult>& inventory = entry.second;
    const CallResult result = co_await inventory;
    if (!channel.IsOpen()) co_return absl::UnavailableError("the connection is closed");
    // A failed or hung device must not keep the server's other devices from registering.
    if (!result.ok()) continue;
    for (const pb::StoreInventory::Replica& replica : result->recovery().inventory().replicas()) {
      const SegmentRecord* segment = state.FindSegment(Decode(replica.segment()));
      if (segment == nullptr || segment->config.FindReplica(store) != nullptr ||
          !MayBeUnavailable(state, monitor, *segment)) {
        continue;
      }
      MarkCovered("metadata.returned_replica");
      pb::Command::SegmentChange& change = *command.mutable_segment_changes()->add_changes();
      *change.mutable_segment() = replica.segment();
      change.set_returned_store(store);
    }
  }
  if (!command.has_segment_changes()) co_return absl::OkStatus();
  co_return co_await context.log.Commit(std::move(command));
}

}  // namespace petal
