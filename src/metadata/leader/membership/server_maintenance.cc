#include "metadata/leader/membership/server_maintenance.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"
#include "metadata/commands/commands.h"

namespace petal {
namespace {

constexpr Duration kMaintenanceCheckInterval = 250ms;

// Returns whether the store's server is in maintenance, and has not restarted since that began.
bool AwaitsMaintenanceStop(const GlobalState& state, StoreId store) {
  return state.store_boots.at(store).incarnation < state.GetServerOf(store).maintenance_epoch();
}

}  // namespace

Duration GetMaintenanceTimeLeft(const LeaderContext& context, const pb::ServerRecord& server) {
  const std::chrono::milliseconds time_left(server.maintenance_end_ms() -
                                            context.log.GetUnixTimeMs());
  return std::max<Duration>(std::chrono::ceil<std::chrono::seconds>(time_left), Duration::zero());
}

std::vector<StoreId> ServerMaintenance::ListStores(ServerId server) const {
  const std::set<StoreId>& stores = context_.state.server_stores.at(server);
  return {stores.begin(), stores.end()};
}

const ServerMaintenance::Recall* ServerMaintenance::FindRecall(
    const pb::ServerRecord& server) const {
  const auto recall = recalls_.find(server.id());
  return recall != recalls_.end() && recall->second.maintenance_epoch == server.maintenance_epoch()
             ? &recall->second
             : nullptr;
}

Duration ServerMaintenance::GetDeviceFailureTime(StoreId store) const {
  const Time now = context_.GetTime();
  const Exclusion* absence = monitor_.GetExclusions(store).FindAbsence();
  if (absence == nullptr) return Duration::zero();
  Time up_time = now;
  for (const StoreId other : ListStores(context_.state.GetServerOf(store).id())) {
    if (monitor_.IsUp(other))
      up_time = std::min(up_time, monitor_.GetExclusions(other).change_time);
  }
  return now - std::max(absence->start_time, up_time);
}

void ServerMaintenance::UpdateExclusions(const std::vector<StoreId>& stores) {
  const GlobalState& state = context_.state;
  for (const StoreId store : stores) {
    const bool is_excluded =
        AwaitsMaintenanceStop(state, store) && FindRecall(state.GetServerOf(store)) == nullptr;
    if (is_excluded == monitor_.GetExclusions(store).Contains(ExclusionReason::kMaintenance))
      continue;
    if (is_excluded) {
      monitor_.Exclude({store}, ExclusionReason::kMaintenance);
    } else {
      monitor_.EndExclusion({store}, ExclusionReason::kMaintenance);
    }
  }
}

bool ServerMaintenance::HasOtherCopy(SegmentId id, ServerId server) const {
  const GlobalState& state = context_.state;
  const SegmentConfig& config = state.FindSegment(id)->config;
  const auto damage = context_.damage.FindDamage(id);
  if (config.HasMergingReplica() || (damage && !damage->is_lost)) return false;
  return std::ranges::any_of(config.replicas, [&](const ReplicaEntry& entry) {
    if (!entry.IsCurrent()) return false;
    const StoreFacts store = monitor_.GetFacts(entry.store, id);
    return store.server != server && store.incarnation == entry.incarnation &&
           store.liveness == Liveness::kUp && !store.MustLeave() &&
           state.GetServerOf(entry.store).maintenance_epoch() == 0;
  });
}

Status ServerMaintenance::CheckHoldsNoLastCopy(const pb::ServerRecord& server) const {
  const GlobalState& state = context_.state;
  for (const StoreId store : state.server_stores.at(server.id())) {
    for (const SegmentId id : state.stores.at(store).segments) {
      if (HasOtherCopy(id, server.id())) continue;
      return absl::FailedPreconditionError(
          fmt::format("segment {} of disk \"{}\" has no current copy without {}", id.index,
                      state.disks.at(id.disk).record.name(), server.name()));
    }
  }
  return absl::OkStatus();
}

Status ServerMaintenance::CheckHasSubstitute(const pb::ServerRecord& server) const {
  const GlobalState& state = context_.state;
  const std::vector<StoreId> stores = ListStores(server.id());
  const auto lacks_spare_space = [&](StoreId store) {
    return std::ranges::any_of(state.stores.at(store).segments, [&](SegmentId id) {
      return state.FindSegment(id)->config.lacks_spare_space;
    });
  };
  if (monitor_.HasTwoServersWithout(stores) && std::ranges::none_of(stores, lacks_spare_space))
    return absl::OkStatus();
  return absl::FailedPreconditionError("no other server can take the second copy of new writes");
}

void ServerMaintenance::UpdateServer(const pb::ServerRecord& server) {
  const std::vector<StoreId> stores = ListStores(server.id());
  const auto may_be_recalled = [&](StoreId store) {
    return monitor_.IsUp(store) && AwaitsMaintenanceStop(context_.state, store);
  };
  if (FindRecall(server) == nullptr && std::ranges::any_of(stores, may_be_recalled) &&
      monitor_.CheckKnowsAllStores().ok()) {
    Status status = CheckHoldsNoLastCopy(server);
    status.Update(CheckHasSubstitute(server));
    if (!status.ok()) {
      MarkCovered("metadata.maintenance_recall");
      const std::string reason = fmt::format("{} serves until it is stopped, because {}",
                                             server.name(), GetMessage(status));
      recalls_[server.id()] = {server.maintenance_epoch(), reason};
      context_.log.AddEvent(reason);
    }
  }
  UpdateExclusions(stores);
}

Status ServerMaintenance::AdmitMaintenance(const pb::ServerRecord& server) const {
  PETAL_RETURN_IF_ERROR(monitor_.CheckKnowsAllStores());
  const auto is_expelled = [&](StoreId id) {
    return context_.state.stores.at(id).record.is_expelled();
  };
  if (std::ranges::all_of(ListStores(server.id()), is_expelled)) {
    return absl::FailedPreconditionError(
        fmt::format("{} is expelled, so its re-mirroring cannot be postponed", server.name()));
  }
  const Status status = CheckHoldsNoLastCopy(server);
  if (status.ok()) return absl::OkStatus();
  return absl::FailedPreconditionError(GetMessage(status) +
                                       "; start the servers that are down, end each other "
                                       "maintenance with --end, and run `petal status --wait`");
}

bool ServerMaintenance::IsInWriteSet(ServerId server) const {
  const GlobalState& state = context_.state;
  return std::ranges::any_of(state.server_stores.at(server), [&](StoreId store) {
    return std::ranges::any_of(state.stores.at(store).segments, [&](SegmentId id) {
      return state.FindSegment(id)->config.FindReplica(store)->IsInWriteSet();
    });
  });
}

Task<Status> ServerMaintenance::HandleRequest(const pb::AdminRequest& request,
                                              pb::AdminResponse& response) {
  const GlobalState& state = context_.state;
  const std::string& name = request.set_maintenance().name();
  const bool is_end = request.set_maintenance().duration_ms() == 0;
  const Semaphore::Permit lock = co_await lock_.Acquire();
  pb::Command command = MakeAdminCommand(request);
  PETAL_CO_ASSIGN_OR_RETURN(const Mutation mutation, PrepareAdminCommand(state, command.admin()));
  if (mutation) {
    if (!is_end) PETAL_CO_RETURN_IF_ERROR(AdmitMaintenance(*state.FindServer(name)));
    PETAL_CO_RETURN_IF_ERROR(co_await context_.log.Commit(std::move(command)));
  }
  PETAL_CO_ASSIGN_OR_RETURN(const pb::ServerRecord* server, GetServer(state, name));
  UpdateServer(*server);
  if (is_end) co_return absl::OkStatus();
  if (server->maintenance_epoch() == 0) {
    co_return absl::FailedPreconditionError(
        fmt::format("the maintenance of {} has ended before its work was handed over", name));
  }
  if (const Recall* recall = FindRecall(*server)) {
    // Another server has failed since the commit.
    PETAL_CO_RETURN_IF_ERROR(AdmitMaintenance(*server));
    response.add_notices(recall->reason + ".");
    co_return absl::OkStatus();
  }
  const auto awaits_stop = [&](StoreId store) { return AwaitsMaintenanceStop(state, store); };
  if (!IsInWriteSet(server->id()) || !std::ranges::all_of(ListStores(server->id()), awaits_stop))
    co_return absl::OkStatus();
  co_return absl::UnavailableError(fmt::format(
      "{} is in maintenance, but has not yet handed over its work; check `petal status`", name));
}

Task<> ServerMaintenance::Run() {
  while (true) {
    co_await Sleep(context_.node.loop, kMaintenanceCheckInterval);
    const Semaphore::Permit lock = co_await lock_.Acquire();
    pb::AdminRequest request;
    for (const auto& [id, server] : context_.state.servers) {
      if (server.maintenance_epoch() == 0) continue;
      UpdateServer(server);
      if (GetMaintenanceTimeLeft(context_, server) == Duration::zero())
        request.mutable_set_maintenance()->set_name(server.name());
    }
    if (!request.has_set_maintenance()) continue;
    MarkCovered("metadata.maintenance_expired");
    request.set_idempotency_key(context_.node.loop.GetRandom());
    pb::Command command = MakeAdminCommand(request);
    command.mutable_admin()->set_is_automatic(true);
    const Status status = co_await context_.log.Commit(std::move(command));
    status.IgnoreError();
  }
}

}  // namespace petal
