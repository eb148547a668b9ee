#include "metadata/leader/store_monitor.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"

namespace petal {
namespace {

// A store rejoins at once after this many recent failures, and later after more.
constexpr uint32_t kToleratedFailureCount = 2;
constexpr Duration kFirstRejoinDelay = 1s;
// Each period for which it then stays up forgets one failure.
constexpr Duration kFailureMemory = 30s;
// Bypassing more servers as slow would overload the others.
constexpr size_t kMinSlowServerLimit = 2;
constexpr size_t kServersPerSlowServer = 20;
// The gateways' join times for one server are this far apart, times the number of servers that have
// come back together. A server has connections from a limited number of gateways.
constexpr Duration kJoinInterval = 5ms;
constexpr size_t kMaxJoiningGatewayCount = 400;
// The changes of one group of gateways share their messages.
constexpr uint32_t kJoinGroupCount = 32;
constexpr Duration kMinJoinPeriod = 100ms;
constexpr Duration kMaxJoinPeriod = 10s;
// The weight of one heartbeat in the planner's long-term utilization.
constexpr double kUtilizationWeight = 0.002;

}  // namespace

StoreMonitor::StoreMonitor(LeaderContext& context, std::function<void(StoreId)> on_change)
    : context_(context),
      on_change_(std::move(on_change)),
      unknown_{.change_time = context.GetTime()} {
  for (const auto& [id, store] : context.state.stores) {
    const uint32_t failure_count = store.record.failure_history().recent_failure_count();
    if (failure_count == 0) continue;
    EditHealth(id).failure_count = failure_count;
    failed_stores_.insert(id);
  }
}

StoreHealth& StoreMonitor::EditHealth(StoreId store) {
  if (store >= stores_.size()) stores_.resize(store + size_t{1}, unknown_);
  return stores_.at(store);
}

StoreFacts StoreMonitor::GetFacts(StoreId store) const {
  const StoreBoot& boot = context_.state.store_boots.at(store);
  const StoreHealth& health = GetHealth(store);
  const Duration long_down_time = context_.node.GetTiming().expulsion_timeout / 10;
  const std::optional<Time> absence_time =
      health.liveness == Liveness::kDown ? health.change_time : health.slow_bypass_time;
  return {.server = boot.server,
          .incarnation = boot.incarnation,
          .trusted_since = boot.trusted_since,
          .liveness = health.liveness,
          .is_avoided = health.is_stopping || health.slow_bypass_time.has_value(),
          .is_delayed = health.is_waiting_to_rejoin,
          .is_long_down = absence_time && context_.GetTime() - *absence_time > long_down_time};
}

std::string StoreMonitor::DescribeStores(const std::vector<StoreId>& stores) const {
  const GlobalState& state = context_.state;
  const pb::ServerRecord& server = state.GetServerOf(stores.front());
  if (stores.size() > 1 || state.server_stores.at(server.id()).size() == 1) return server.name();
  return fmt::format("device {} of {}", state.stores.at(stores.front()).record.label(),
                     server.name());
}

void StoreMonitor::SetLiveness(StoreId store, Liveness liveness) {
  StoreHealth& health = EditHealth(store);
  health.liveness = liveness;
  health.change_time = context_.GetTime();
  context_.state.placement.stores.at(store).is_up = liveness == Liveness::kUp;
  up_stores_.clear();
  on_change_(store);
}

uint32_t StoreMonitor::CountRecentFailures(const StoreHealth& health) const {
  if (health.liveness != Liveness::kUp || health.slow_bypass_time) return health.failure_count;
  const Duration up_time = context_.GetTime() - std::max(health.change_time, health.rejoin_time);
  return health.failure_count -
         std::clamp<int64_t>(up_time / kFailureMemory, 0, health.failure_count);
}

std::optional<pb::Command> StoreMonitor::BuildHistoryCommand() const {
  pb::Command command;
  for (const StoreId id : failed_stores_) {
    const StoreState* store = context_.state.FindStore(id);
    const StoreHealth& health = GetHealth(id);
    if (store == nullptr || health.liveness == Liveness::kUnknown) continue;
    const uint32_t failure_count = CountRecentFailures(health);
    const bool has_pending_delay =
        failure_count > kToleratedFailureCount &&
        (IsDown(id) || health.is_waiting_to_rejoin || health.slow_bypass_time);
    const pb::FailureHistory& recorded = store->record.failure_history();
    if (recorded.recent_failure_count() == failure_count &&
        recorded.has_pending_delay() == has_pending_delay) {
      continue;
    }
    pb::Command::FailureHistories::Store& entry =
        *command.mutable_failure_histories()->add_stores();
    entry.set_id(id);
    entry.mutable_history()->set_recent_failure_count(failure_count);
    entry.mutable_history()->set_has_pending_delay(has_pending_delay);
  }
  return command.has_failure_histories() ? std::optional(std::move(command)) : std::nullopt;
}

Duration StoreMonitor::DelayRejoining(StoreId store) {
  StoreHealth& health = EditHealth(store);
  health.rejoin_time = context_.GetTime();
  if (health.failure_count <= kToleratedFailureCount) return Duration::zero();
  MarkCovered("metadata.rejoin_delayed");
  const uint32_t exponent = std::min(health.failure_count - kToleratedFailureCount - 1, 20U);
  const Duration delay = std::min(kFirstRejoinDelay * (int64_t{1} << exponent),
                                  context_.node.GetTiming().expulsion_timeout / 2);
  health.rejoin_time += delay;
  health.is_waiting_to_rejoin = true;
  waiting_to_rejoin_.insert(store);
  return delay;
}

bool StoreMonitor::HasTwoServersWithout(StoreId excluded_store) const {
  std::optional<ServerId> first_server;
  for (const auto& [store, state] : context_.state.stores) {
    if (store == excluded_store || !GetFacts(store).MayJoin()) continue;
    if (first_server && *first_server != state.record.server()) return true;
    first_server = state.record.server();
  }
  return false;
}

bool StoreMonitor::MayBypassAsSlow(StoreId store) const {
  const GlobalState& state = context_.state;
  if (state.FindStore(store) == nullptr || !IsUp(store)) return false;
  std::set<ServerId> slow_servers = {state.stores.at(store).record.server()};
  for (const StoreId slow_store : slow_stores_) {
    const StoreState* slow = state.FindStore(slow_store);
    if (slow != nullptr && !slow->record.is_expelled()) slow_servers.insert(slow->record.server());
  }
  return slow_servers.size() <=
             std::max(kMinSlowServerLimit, state.servers.size() / kServersPerSlowServer) &&
         HasTwoServersWithout(store);
}

void StoreMonitor::BypassAsSlow(StoreId store) {
  MarkCovered("metadata.bypass_slow_store");
  StoreHealth& health = stores_.at(store);
  health.failure_count = CountRecentFailures(health) + 1;
  failed_stores_.insert(store);
  health.slow_bypass_time = context_.GetTime();
  slow_stores_.insert(store);
  context_.log.AddEvent(DescribeStores({store}) + " is bypassed: it has become much slower");
  on_change_(store);
}

void StoreMonitor::EndSlowBypass(StoreId store, const std::string& reason) {
  if (slow_stores_.erase(store) == 0) return;
  stores_.at(store).slow_bypass_time.reset();
  if (context_.state.FindStore(store) == nullptr) return;
  DelayRejoining(store);
  context_.log.AddEvent(fmt::format("{} is used again: {}", DescribeStores({store}), reason));
  on_change_(store);
}

void StoreMonitor::EndUnaffordableSlowBypasses() {
  for (const StoreId store : std::set(slow_stores_)) {
    const bool is_removed = context_.state.FindStore(store) == nullptr;
    if (is_removed || (IsUp(store) && !HasTwoServersWithout(store))) {
      EndSlowBypass(store, "although it is slow, new writes need it for their second copy");
    }
  }
}

void StoreMonitor::MarkUp(const std::vector<StoreId>& stores) {
  std::vector<StoreId> returned;
  Duration delay = Duration::zero();
  for (const StoreId store : stores) {
    if (IsUp(store) || context_.state.FindStore(store) == nullptr) continue;
    if (IsDown(store)) returned.push_back(store);
    EditHealth(store).has_returned = IsDown(store);
    // A new leader shares no clock with its predecessor, so it starts a pending delay again.
    if (IsDown(store) ||
        context_.state.stores.at(store).record.failure_history().has_pending_delay()) {
      delay = DelayRejoining(store);
    }
    SetLiveness(store, Liveness::kUp);
  }
  if (returned.empty()) return;
  return_times_.push_back(context_.GetTime());
  std::string text = DescribeStores(returned) + " is up";
  if (delay != Duration::zero()) {
    text +=
        fmt::format("; it rejoins in {:g} s because it has failed repeatedly", ToSeconds(delay));
  }
  context_.log.AddEvent(std::move(text));
}

void StoreMonitor::MarkDown(const std::vector<StoreId>& stores, const std::string& reason,
                            bool is_own_fault) {
  std::vector<StoreId> failed;
  for (const StoreId store : stores) {
    const StoreState* state = context_.state.FindStore(store);
    if (IsDown(store) || state == nullptr) continue;
    StoreHealth& health = EditHealth(store);
    health.failure_count = CountRecentFailures(health);
    if (health.liveness == Liveness::kUp && !health.is_stopping && is_own_fault) {
      ++health.failure_count;
      failed_stores_.insert(store);
    }
    health.reason = health.is_stopping ? "it was stopped" : reason;
    health.is_stopping = false;
    if (!state->record.is_expelled()) failed.push_back(store);
    SetLiveness(store, Liveness::kDown);
  }
  if (failed.empty()) return;
  context_.log.AddEvent(
      fmt::format("{} is down: {}", DescribeStores(failed), GetHealth(failed.front()).reason));
  EndUnaffordableSlowBypasses();
}

void StoreMonitor::RecordHeartbeat(const pb::ServerHeartbeat::Store& heartbeat, bool is_stopping) {
  const StoreId store = heartbeat.id();
  StoreHealth& health = EditHealth(store);
  // The first heartbeat may come seconds after the registration, if many servers start together.
  const Epoch incarnation = context_.state.store_boots.at(store).incarnation;
  if (std::exchange(health.incarnation, incarnation) != incarnation) RecordBoot();
  health.commit_counter = heartbeat.commit_counter();
  health.repair_bytes = heartbeat.repair_bytes();
  health.utilization = heartbeat.utilization();
  PlacementStore& planned = context_.state.placement.stores.at(store);
  planned.used_bytes = heartbeat.used_bytes();
  planned.utilization += kUtilizationWeight * (heartbeat.utilization() - planned.utilization);
  if (std::exchange(health.is_stopping, is_stopping) == is_stopping) return;
  if (is_stopping) ReportOnlyCopies(store);
  on_change_(store);
  EndUnaffordableSlowBypasses();
}

void StoreMonitor::ReportOnlyCopies(StoreId store) {
  const GlobalState& state = context_.state;
  for (const SegmentId id : state.stores.at(store).segments) {
    const SegmentRecord* segment = state.FindSegment(id);
    if (segment == nullptr || segment->config.HasOtherCurrentReplica(store)) continue;
    return context_.log.AddEvent(fmt::format(
        "{} is stopping with the only current copy of data, such as that of disk \"{}\"",
        DescribeStores({store}), state.disks.at(id.disk).record.name()));
  }
}

std::optional<Time> StoreMonitor::FindJoinTime(StoreId store, DiskId disk) const {
  if (return_times_.empty()) return std::nullopt;
  const StoreHealth& health = GetHealth(store);
  const Time now = context_.GetTime();
  if (!IsUp(store) || now - health.change_time > kMaxJoinPeriod || !health.has_returned)
    return std::nullopt;
  const size_t gateway_count = std::min(context_.state.gateways.size(), kMaxJoiningGatewayCount);
  const Duration period = std::min(
      kMaxJoinPeriod, kJoinInterval * static_cast<int64_t>(gateway_count * return_times_.size()));
  const DiskState* state = context_.state.FindDisk(disk);
  if (period < kMinJoinPeriod || state == nullptr) return std::nullopt;
  // An instance is a random odd number, and 0 if the disk has no owner.
  const auto group = static_cast<int64_t>(state->record.owner_instance() / 2 % kJoinGroupCount);
  const Time join_time = health.change_time + period * group / kJoinGroupCount;
  return join_time > now ? std::optional(join_time) : std::nullopt;
}

void StoreMonitor::VisitUpStores(absl::FunctionRef<bool(StoreId)> visit) {
  if (up_stores_.empty()) {
    for (StoreId store = 0; store < stores_.size(); ++store) {
      if (IsUp(store)) up_stores_.push_back(store);
    }
  }
  for (size_t remaining = up_stores_.size(); remaining != 0; --remaining) {
    std::swap(up_stores_[context_.node.loop.GetRandom() % remaining], up_stores_[remaining - 1]);
    if (!visit(up_stores_[remaining - 1])) return;
  }
}

void StoreMonitor::Tick() {
  while (!return_times_.empty() && context_.GetTime() - return_times_.front() > kMaxJoinPeriod)
    return_times_.pop_front();
  EndUnaffordableSlowBypasses();
  std::erase_if(waiting_to_rejoin_, [&](StoreId store) {
    StoreHealth& health = stores_.at(store);
    if (context_.GetTime() < health.rejoin_time) return false;
    health.is_waiting_to_rejoin = false;
    on_change_(store);
    return true;
  });
}

}  // namespace petal
