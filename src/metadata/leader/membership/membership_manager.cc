#include "metadata/leader/membership/membership_manager.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/coverage.h"
#include "metadata/commands/membership_commands.h"
#include "metadata/leader/membership/duplicate_guard.h"
#include "protocol/fill_limits.h"

namespace petal {
namespace {

constexpr Duration kTickInterval = 100ms;
constexpr Duration kExpulsionInterval = 500ms;
constexpr Duration kBusyPlanningInterval = 300ms;
constexpr Duration kIdlePlanningInterval = 10s;
constexpr Duration kCounterInterval = 5s;
// From this many servers down at once, the cause is probably shared and temporary.
constexpr size_t kMassFailureCount = 3;
// Their expulsion is held for this long, or while the other servers lack the space for their data.
constexpr Duration kMaxHoldTime = 1h;
// A store that keeps failing before it rejoins is expelled no sooner than this.
constexpr Duration kMinUnstableTime = 10min;
// The disks' sizes count as changing for this long after their sum has changed.
constexpr Duration kSizeSettlingTime = 1h;

bool DiffersByOnePercent(double bytes, double old_bytes) {
  return std::abs(bytes - old_bytes) > old_bytes / 100;
}

}  // namespace

MembershipManager::MembershipManager(LeaderContext& context, StoreMonitor& monitor,
                                     ServerSessions& servers, GatewaySessions& gateways,
                                     const Reconciler& reconciler)
    : context_(context),
      monitor_(monitor),
      fence_(context, servers, gateways),
      reconciler_(reconciler),
      placement_lock_(context.node.loop, 1) {
  tasks_.Spawn(Run());
}

void MembershipManager::RequestPlanning() {
  is_balanced_ = false;
  planning_time_ = std::min(planning_time_, context_.GetTime() + kBusyPlanningInterval);
}

Task<> MembershipManager::Run() {
  Time expulsion_time;
  Time counter_time = context_.GetTime() + kCounterInterval;
  while (true) {
    co_await Sleep(context_.node.loop, kTickInterval);
    const Time now = context_.GetTime();
    if (now >= expulsion_time) {
      expulsion_time = now + kExpulsionInterval;
      co_await RestoreLabels();
      co_await UpdateExpulsions();
      co_await fence_.RecordFencedStores();
      co_await monitor_.RecordFailureHistories();
    }
    if (now >= planning_time_) co_await RunPlanner();
    if (now >= counter_time) {
      counter_time = now + kCounterInterval;
      co_await RecordCounters();
    }
  }
}

Task<Status> MembershipManager::SetExpelled(std::vector<StoreId> stores, bool is_expelled,
                                            std::string event, uint64_t idempotency_key) {
  pb::Command command;
  if (context_.state.feature_level >= kFeatureLevelV07)
    command.mutable_set_expelled()->set_idempotency_key(idempotency_key);
  command.mutable_set_expelled()->mutable_stores()->Add(stores.begin(), stores.end());
  command.mutable_set_expelled()->set_is_expelled(is_expelled);
  command.add_events(std::move(event));
  co_return co_await context_.log.Commit(std::move(command));
}

Task<> MembershipManager::RestoreLabels() {
  const GlobalState& state = context_.state;
  pb::Command command;
  for (const auto& [id, store] : state.stores) {
    if (!MayRegainLabel(context_, monitor_, store.record)) continue;
    command.mutable_set_expelled()->set_restores_labels(true);
    command.mutable_set_expelled()->add_stores(id);
    command.add_events(fmt::format("device {} of {} at {} is used again", store.record.label(),
                                   state.GetServerOf(id).name(), store.record.address()));
  }
  if (!command.has_set_expelled()) co_return;
  const Status status = co_await context_.log.Commit(std::move(command));
  status.IgnoreError();
}

Task<> MembershipManager::UpdateExpulsions() {
  // An outage may be overdue at the first verdict, before a mass failure shows.
  if (!monitor_.CheckKnowsAllStores().ok()) co_return;
  const GlobalState& state = context_.state;
  const Duration timeout = context_.node.GetTiming().expulsion_timeout;
  std::map<ServerId, std::vector<StoreId>> overdue;
  std::map<ServerId, std::vector<StoreId>> returned;
  std::set<ServerId> down_servers;
  std::set<ServerId> up_servers;
  std::set<ServerId> long_held_servers;
  std::set<StoreId> failed_stores;  // Of running servers in maintenance.
  double up_capacity_bytes = 0;
  for (const auto& [id, store] : state.stores) {
    const ServerId server = store.record.server();
    if (monitor_.IsUp(id)) up_servers.insert(server);
    // Each outage of a store that keeps failing is too short by itself.
    const bool is_long_unstable = monitor_.GetExclusions(id).GetUnplannedAbsence(
                                      context_.GetTime()) > std::max(timeout, kMinUnstableTime);
    if (store.record.is_expelled()) {
      if (monitor_.GetFacts(id).MayJoin() && !is_long_unstable && !store.record.is_replaced())
        returned[server].push_back(id);
    } else if (const Exclusion* absence = monitor_.GetExclusions(id).FindAbsence()) {
      if (state.servers.at(server).maintenance_epoch() != 0) {
        const Duration failure_time = maintenance_.GetDeviceFailureTime(id);
        if (failure_time > GetEvacuationDelay(context_.node.GetTiming())) failed_stores.insert(id);
        if (failure_time > timeout) overdue[server].push_back(id);
        continue;
      }
      if (monitor_.IsDown(id)) down_servers.insert(server);
      const Duration absence_time = context_.GetTime() - absence->start_time;
      if (absence_time > timeout || is_long_unstable) overdue[server].push_back(id);
      if (absence_time - kMaxHoldTime > timeout) long_held_servers.insert(server);
    } else if (monitor_.IsUp(id) && !context_.placement.stores.at(id).is_leaving) {
      up_capacity_bytes += static_cast<double>(store.record.capacity_bytes());
    }
  }
  std::erase_if(down_servers, [&](ServerId server) { return up_servers.contains(server); });
  held_servers_ = down_servers.size() >= kMassFailureCount ? down_servers : std::set<ServerId>();
  if (context_.space.GetTotals().data_bytes < kMaxFill * up_capacity_bytes) {
    for (const ServerId server : long_held_servers) held_servers_.erase(server);
  }
  std::set<ServerId>& postponed_servers = context_.held_servers.emplace(held_servers_);
  for (const auto& [id, server] : state.servers) {
    if (server.maintenance_epoch() != 0) postponed_servers.insert(id);
  }

  if (early_evacuation_.UpdateStores(postponed_servers, failed_stores, up_servers.size()))
    RequestPlanning();
  for (const bool is_expelled : {true, false}) {
    for (const auto& entry : is_expelled ? overdue : returned) {
      if (held_servers_.contains(entry.first) || !state.servers.contains(entry.first)) continue;
      MarkCovered(is_expelled ? "metadata.expel" : "metadata.readmit");
      std::string event = fmt::format("{} devices of {} ", entry.second.size(),
                                      state.servers.at(entry.first).name());
      event += is_expelled
                   ? fmt::format("have been down for {:g} s; their slots move", ToSeconds(timeout))
                   : "have returned after their expulsion";
      const Status status = co_await SetExpelled(entry.second, is_expelled, std::move(event));
      status.IgnoreError();
    }
  }
}

void MembershipManager::UpdateDiskSizes() {
  PlacementInput& input = context_.placement;
  double total_bytes = 0;
  for (const auto& [id, disk] : input.disks) {
    const double bytes =
        context_.space.EstimateReplicaBytes(id) * static_cast<double>(disk.slots.size());
    total_bytes += bytes;
    if (DiffersByOnePercent(bytes, static_cast<double>(disk.used_bytes))) {
      SetPlacedDiskBytes(input, id, static_cast<uint64_t>(std::min(bytes, 0x1p62)));
    }
  }
  if (DiffersByOnePercent(total_bytes, settled_bytes_)) {
    settled_bytes_ = total_bytes;
    size_change_time_ = context_.GetTime();
  }
  input.are_sizes_changing = context_.GetTime() - size_change_time_ < kSizeSettlingTime;
}

void MembershipManager::UpdatePlacementInput() {
  const GlobalState& state = context_.state;
  UpdateDiskSizes();
  context_.placement.active_copy_counts.clear();
  context_.placement.blocked_targets.clear();
  const SegmentSet& unsettled = reconciler_.GetUnsettledSegments();
  for (auto next = unsettled.FindFrom({}); next; next = unsettled.FindAfter(*next)) {
    const SegmentId id = *next;
    const SegmentRecord* segment = state.FindSegment(id);
    if (segment == nullptr) continue;
    std::set<StoreId> involved;
    for (const StoreId home : state.GetHomes(id)) {
      const ReplicaEntry* entry = segment->config.FindReplica(home);
      if ((entry != nullptr && entry->IsCurrent()) || !monitor_.IsUp(home)) continue;
      // A copy to a full device makes no progress, and must not keep the planner from moving it.
      PlacementStore& target = context_.placement.stores.at(home);
      const bool is_full = static_cast<double>(target.used_bytes) >
                           kStalledCopyFill * static_cast<double>(target.capacity_bytes);
      const bool has_space = context_.space.HasSpaceForCopy(id, home);
      if (!is_full && has_space) involved.insert(home);
      if (!has_space && std::ranges::all_of(segment->config.replicas, &ReplicaEntry::IsCurrent))
        context_.placement.blocked_targets.insert(home);
      // Its spares may be waiting for space too, so their bytes count.
      if (context_.space.IsOutOfSpace(home)) target.extra_bytes = 0;
    }
    if (involved.empty()) continue;
    for (const ReplicaEntry& entry : segment->config.replicas) {
      if (entry.IsCurrent()) involved.insert(entry.store);
    }
    for (const StoreId store : involved) ++context_.placement.active_copy_counts[store];
  }
}

Task<> MembershipManager::RunPlanner() {
  planning_time_ = context_.GetTime() + kBusyPlanningInterval;
  if (!monitor_.CheckKnowsAllStores().ok() || reconciler_.IsBacklogged()) co_return;

  const Semaphore::Permit lock = co_await placement_lock_.Acquire();
  UpdatePlacementInput();
  PlacementChange change = PlanEvacuation(context_.placement);
  const bool is_evacuation = !change.IsEmpty();
  if (change.IsEmpty())
    change = PlanReturn(context_.placement, early_evacuation_.TakeFormerHomes());
  if (change.IsEmpty() && held_servers_.empty()) change = PlanRebalancing(context_.placement);
  if (change.IsEmpty()) {
    // While copies are under way, the planner may only be holding back.
    if (!context_.placement.active_copy_counts.empty()) co_return;
    is_balanced_ = true;
    planning_time_ = context_.GetTime() + kIdlePlanningInterval;
    co_return;
  }
  const char* const event = is_evacuation ? "data is moving off draining or failed devices"
                                          : "data is moving to balance the devices";
  co_await CommitPlacementChange(change, event);
}

Task<bool> MembershipManager::RelieveStore(StoreId store, double max_fill) {
  const Semaphore::Permit lock = co_await placement_lock_.Acquire();
  if (!monitor_.CheckKnowsAllStores().ok() || !context_.state.stores.contains(store))
    co_return true;
  UpdatePlacementInput();
  if (context_.placement.active_copy_counts.contains(store)) co_return true;
  if (!held_servers_.empty()) co_return false;
  const PlacementChange change = PlanRelief(context_.placement, store, max_fill);
  if (change.slot_moves.empty()) co_return false;
  co_await CommitPlacementChange(change, "data is moving off full devices, for which writes wait");
  co_return true;
}

Task<> MembershipManager::CommitPlacementChange(const PlacementChange& change, const char* event) {
  MarkCovered("metadata.move_slots");
  if (!change.slot_moves.empty()) context_.log.AddRecurringEvent(event);
  is_balanced_ = false;
  pb::Command command;
  *command.mutable_placement() = EncodePlacementChange(change);
  const Status status = co_await context_.log.Commit(std::move(command));
  status.IgnoreError();
}

Task<> MembershipManager::RecordCounters() {
  const GlobalState& state = context_.state;
  std::optional<std::set<ServerId>> failed_share_servers;
  const auto may_forget = [&](const pb::StoreRecord& record) {
    if (!record.is_replaced() || state.HoldsData(record.id())) return false;
    if (!failed_share_servers)
      failed_share_servers = ListServersWithFailedShares(context_.placement);
    return !failed_share_servers->contains(record.server());
  };
  pb::Command command;
  for (const auto& [id, store] : state.stores) {
    const StoreCounters::Counters reported = context_.counters.Get(id);
    const bool has_advanced = reported.incarnation == store.record.incarnation() &&
                              reported.commit_counter > store.record.commit_counter();
    if (!has_advanced && !may_forget(store.record)) continue;
    pb::Command::Counters::Store& counters = *command.mutable_counters()->add_stores();
    counters.set_id(id);
    counters.set_incarnation(store.record.incarnation());
    if (!has_advanced) continue;
    counters.set_commit_counter(reported.commit_counter);
    counters.set_repair_bytes(reported.repair_bytes);
  }
  if (!command.has_counters()) co_return;
  // It may forget a store that a concurrent plan would use.
  const Semaphore::Permit lock = co_await placement_lock_.Acquire();
  const Status status = co_await context_.log.Commit(std::move(command));
  status.IgnoreError();
}

}  // namespace petal
