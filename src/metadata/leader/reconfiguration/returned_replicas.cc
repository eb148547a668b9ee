#include "metadata/leader/reconfiguration/returned_replicas.h"

#include <algorithm>

#include "base/coverage.h"
#include "metadata/recovery/surveyed_store.h"
#include "protocol/conversions.h"
#include "protocol/fill_limits.h"

namespace petal {
namespace {

// A store reports the space of a dropped replica within this time.
constexpr Duration kReleaseInterval = 1s;

struct Listing {
  StoreId store;
  Future<CallResult> result;
};

// Returns 0 unless the store may hold a replica that was dropped.
StoreId FindReturnedStore(const GlobalState& state, const pb::RegisterServer::Store& description) {
  const auto id = state.store_ids.find(description.uuid());
  const Epoch update_epoch = description.last_update().epoch();
  if (id == state.store_ids.end() || update_epoch == 0) return 0;
  const StoreState& store = state.stores.at(id->second);
  // A replica of a superseded history could pass for a current one.
  if (IsBeforeRecovery(update_epoch, state.epoch) && !store.record.was_recovered_whole()) return 0;
  // A store that was replaced and forgotten returns with a new identifier, and without segments.
  return store.removal_epoch > update_epoch || store.segments.empty() ? id->second : 0;
}

const ReplicaEntry& GetEntry(const GlobalState& state, SegmentId id, StoreId store) {
  return *state.FindSegment(id)->config.FindReplica(store);
}

}  // namespace

ReturnedReplicas::ReturnedReplicas(LeaderContext& context, const StoreMonitor& monitor)
    : context_(context), monitor_(monitor) {
  const auto has_returned_replica = [](SegmentId, const SegmentRecord& segment) {
    return std::ranges::any_of(segment.config.replicas, &ReplicaEntry::IsReturned);
  };
  for (const SegmentId id : context.ListSegments(has_returned_replica)) {
    for (const ReplicaEntry& entry : context.state.FindSegment(id)->config.replicas) {
      if (entry.IsReturned()) stores_.insert(entry.store);
    }
  }
  if (!stores_.empty()) tasks_.Spawn(ReleaseNeededSpace());
}

size_t ReturnedReplicas::CountRunningCopies(const SegmentConfig& config) const {
  absl::InlinedVector<ServerId, 4> servers;
  for (const ReplicaEntry& entry : config.replicas) {
    if (entry.state != ReplicaState::kCurrent || !monitor_.IsUp(entry.store)) continue;
    const StoreBoot& boot = context_.state.store_boots.at(entry.store);
    if (entry.incarnation == boot.incarnation && std::ranges::count(servers, boot.server) == 0) {
      servers.push_back(boot.server);
    }
  }
  return servers.size();
}

bool ReturnedReplicas::MayLackAnyCopy() const {
  for (const auto& [id, disk] : context_.state.disks) {
    for (const SegmentRecord& segment : disk.segments) {
      if (CountRunningCopies(segment.config) < 2) return true;
    }
  }
  return false;
}

Task<Status> ReturnedReplicas::KeepReplicas(Channel& channel,
                                            const pb::RegisterServer& registration) {
  const GlobalState& state = context_.state;
  std::vector<Listing> listings;
  for (const pb::RegisterServer::Store& description : registration.stores()) {
    const StoreId store = FindReturnedStore(state, description);
    if (store == 0) continue;
    if (listings.empty() && !MayLackAnyCopy()) break;
    pb::Request request;
    request.mutable_recovery()->set_store_uuid(description.uuid());
    request.mutable_recovery()->set_list_inventory(true);
    request.mutable_recovery()->set_lists_only_segments(true);
    listings.push_back({store, channel.Call(request, context_.node.GetTiming().device_timeout)});
  }
  pb::Command command;
  std::set<StoreId> listed_stores;
  for (Listing& listing : listings) {
    Future<CallResult>& reply = listing.result;
    const CallResult result = co_await reply;
    if (!channel.IsOpen()) co_return absl::UnavailableError("the connection is closed");
    if (!result.ok()) co_return absl::UnavailableError("the server has not listed its replicas");
    for (const pb::StoreInventory::Replica& replica : result->recovery().inventory().replicas()) {
      const SegmentRecord* segment = state.FindSegment(Decode(replica.segment()));
      if (segment == nullptr || segment->config.FindReplica(listing.store) != nullptr ||
          CountRunningCopies(segment->config) >= 2) {
        continue;
      }
      MarkCovered("metadata.returned_replica");
      pb::Command::SegmentChange& change = *command.mutable_segment_changes()->add_changes();
      *change.mutable_segment() = replica.segment();
      change.set_returned_store(listing.store);
      listed_stores.insert(listing.store);
    }
  }
  if (!command.has_segment_changes()) co_return absl::OkStatus();
  const Status status = co_await context_.log.Commit(std::move(command));
  stores_.merge(listed_stores);
  if (tasks_.GetTaskCount() == 0) tasks_.Spawn(ReleaseNeededSpace());
  co_return status;
}

bool ReturnedReplicas::WaitsForSpace(SegmentId id, StoreId store) const {
  const SpaceLedger& space = context_.space;
  const SegmentConfig& config = context_.state.FindSegment(id)->config;
  const auto is_copying = [&](const ReplicaEntry& entry) {
    return entry.state == ReplicaState::kSyncing && !space.IsOutOfSpace(entry.store);
  };
  if (CountRunningCopies(config) != 1 || std::ranges::any_of(config.replicas, is_copying))
    return false;
  const ReplicaEntry* entry = config.FindReplica(store);
  if (entry != nullptr && entry->IsCurrent()) return false;
  const PlacementStore& device = context_.placement.stores.at(store);
  // A spare that ran out of space would be bypassed.
  if (entry != nullptr && entry->state == ReplicaState::kSpare) {
    return static_cast<double>(device.used_bytes) >
           kMaxFill * static_cast<double>(device.capacity_bytes);
  }
  const bool is_home = std::ranges::count(context_.state.GetHomes(id), store) != 0;
  if (!space.IsOutOfSpace(store))
    return is_home && entry == nullptr && !space.HasSpaceForCopy(id, store);
  const bool lacks_spare =
      config.has_owner && std::ranges::count_if(config.replicas, &ReplicaEntry::IsInWriteSet) < 2;
  return is_home || lacks_spare || (entry != nullptr && entry->IsInWriteSet());
}

bool ReturnedReplicas::IsSpaceNeeded(StoreId store) const {
  const GlobalState& state = context_.state;
  // The end of such a copy may drop a returned replica.
  const auto is_being_copied = [&](SegmentId id) {
    return GetEntry(state, id, store).state == ReplicaState::kSyncing &&
           CountRunningCopies(state.FindSegment(id)->config) != 0;
  };
  if (!context_.space.IsOutOfSpace(store) &&
      std::ranges::any_of(state.stores.at(store).segments, is_being_copied)) {
    return false;
  }
  for (const auto& [id, disk] : state.disks) {
    if (context_.space.PredictFill(store, id) <= kMaxEvacuationFill) continue;
    for (uint32_t index = 0; index < disk.segments.size(); ++index) {
      if (WaitsForSpace({id, index}, store)) return true;
    }
  }
  return false;
}

std::optional<SegmentId> ReturnedReplicas::ChooseDroppedReplica(StoreId store) const {
  const GlobalState& state = context_.state;
  if (!monitor_.IsUp(store)) return std::nullopt;
  const auto& segments = state.stores.at(store).segments;
  const auto id = std::ranges::find_if(segments, [&](SegmentId candidate) {
    const SegmentRecord& segment = *state.FindSegment(candidate);
    return GetEntry(state, candidate, store).IsReturned() && segment.proposal == 0 &&
           CountRunningCopies(segment.config) != 0 &&
           !context_.damage.MayHoldLastCopy(candidate, segment.config, store,
                                            /*gives_up_unreadable=*/false);
  });
  if (id == segments.end() || !IsSpaceNeeded(store)) return std::nullopt;
  return *id;
}

Task<> ReturnedReplicas::ReleaseNeededSpace() {
  const GlobalState& state = context_.state;
  while (!stores_.empty()) {
    co_await Sleep(context_.node.loop, kReleaseInterval);
    std::erase_if(stores_, [&](StoreId store) {
      const auto is_returned = [&](SegmentId id) {
        return GetEntry(state, id, store).IsReturned();
      };
      return !state.stores.contains(store) ||
             std::ranges::none_of(state.stores.at(store).segments, is_returned);
    });
    std::vector<Future<Epoch>> changes;
    for (const StoreId store : stores_) {
      const std::optional<SegmentId> id = ChooseDroppedReplica(store);
      if (!id) continue;
      MarkCovered("metadata.returned_replica_released");
      const SegmentRecord& segment = *state.FindSegment(*id);
      SegmentConfig config = segment.config;
      config.replicas.erase(config.FindReplica(store));
      changes.push_back(context_.log.CommitSegmentChange(*id, {.segment = segment}, &config));
    }
    for (Future<Epoch>& change : changes) co_await change;
  }
}

}  // namespace petal
