#include "metadata/leader/membership/store_monitor.h"

#include <fmt/format.h>

#include <algorithm>
#include <tuple>

#include "base/coverage.h"

namespace petal {
namespace {

using enum ExclusionReason;
using EventKind = ExclusionEvent::Kind;

// A returning server takes this long for each gateway, and the servers that return together take
// turns. A server has connections from a limited number of gateways.
constexpr Duration kJoinInterval = 5ms;
constexpr size_t kMaxJoiningGatewayCount = 400;
constexpr Duration kMaxJoinPeriod = 10s;
// The changes of one group of gateways share their messages.
constexpr uint32_t kJoinGroupCount = 32;
// A change of leader delays the timers of an outage by about this much.
constexpr Duration kOutageRecordInterval = 2s;
// The evacuation delay is a fraction of the expulsion timeout, and outlasts a restart of the
// process.
constexpr int kExpulsionTimeoutDivisor = 5;
constexpr Duration kMinDelay = 2min;

}  // namespace

Duration GetEvacuationDelay(const Timing& timing) {
  return std::max(kMinDelay, timing.expulsion_timeout / kExpulsionTimeoutDivisor);
}

StoreMonitor::StoreMonitor(LeaderContext& context, ChangeCallback on_change)
    : context_(context),
      on_change_(std::move(on_change)),
      unknown_{.change_time = context.GetTime()} {
  for (const auto& [id, store] : context.state.stores) {
    if (id >= table_.size()) table_.resize(id + size_t{1}, unknown_);
    table_[id].failure_count = store.record.failure_history().recent_failure_count();
    // A new leader shares no clock with its predecessor, so it starts a pending delay again.
    table_[id].has_pending_delay = store.record.failure_history().has_pending_delay();
    table_[id].earlier_outage_time =
        std::chrono::milliseconds(store.record.failure_history().outage_ms());
    table_[id].was_outage_announced = store.record.failure_history().is_outage_announced();
  }
}

Status StoreMonitor::CheckKnowsAllStores() const {
  for (const auto& [id, store] : context_.state.stores) {
    if (GetExclusions(id).is_known) continue;
    return absl::UnavailableError(
        fmt::format("the leader is still waiting for {}; try again shortly",
                    context_.state.GetServerOf(id).name()));
  }
  return absl::OkStatus();
}

std::vector<StoreId> StoreMonitor::ListStores(ExclusionReason reason) const {
  std::vector<StoreId> stores;
  std::ranges::copy_if(excluded_stores_, std::back_inserter(stores), [&](StoreId store) {
    return table_[store].Contains(reason) && context_.state.FindStore(store) != nullptr;
  });
  return stores;
}

bool StoreMonitor::HasScopedExclusion(StoreId store, SegmentId segment) const {
  if (context_.damage.HasConflict(segment, store)) return true;
  const StoreExclusions& exclusions = GetExclusions(store);
  const DiskState* disk = exclusions.rows.empty() ? nullptr : context_.state.FindDisk(segment.disk);
  return disk != nullptr && (exclusions.Contains(kUnreachable, disk->record.owner_instance()) ||
                             exclusions.Contains(kFaulty, GetSegmentScope(segment)));
}

void StoreMonitor::VisitUpStores(absl::FunctionRef<bool(StoreId)> visit) {
  if (up_stores_.empty()) {
    for (StoreId store = 0; store < table_.size(); ++store) {
      if (IsUp(store)) up_stores_.push_back(store);
    }
  }
  for (size_t remaining = up_stores_.size(); remaining != 0; --remaining) {
    std::swap(up_stores_[context_.node.loop.GetRandom() % remaining], up_stores_[remaining - 1]);
    if (!visit(up_stores_[remaining - 1])) return;
  }
}

StoreFacts StoreMonitor::GetFacts(StoreId store) const {
  const StoreBoot& boot = context_.state.store_boots.at(store);
  const StoreExclusions& exclusions = GetExclusions(store);
  StoreFacts facts{.server = boot.server,
                   .incarnation = boot.incarnation,
                   .trusted_since = boot.trusted_since,
                   .move_epoch = boot.move_epoch,
                   .intact_since = boot.intact_since,
                   .liveness = exclusions.is_known ? Liveness::kUp : Liveness::kUnknown};
  if (exclusions.rows.empty()) return facts;
  if (exclusions.FindOutage() != nullptr) facts.liveness = Liveness::kDown;
  facts.is_avoided = exclusions.IsHandingOver() || exclusions.Contains(kSlow);
  facts.is_straggler = facts.is_avoided && !exclusions.IsHandingOver();
  facts.is_delayed = exclusions.Contains(kFlapping);
  const Exclusion* absence = exclusions.FindAbsence();
  facts.is_long_down = absence != nullptr && context_.GetTime() - absence->start_time >
                                                 context_.node.GetTiming().expulsion_timeout / 10;
  return facts;
}

StoreFacts StoreMonitor::GetFacts(StoreId store, SegmentId segment) const {
  StoreFacts facts = GetFacts(store);
  if (HasScopedExclusion(store, segment)) {
    facts.is_avoided = true;
    facts.is_straggler = false;
    facts.is_faulty = GetExclusions(store).Contains(kFaulty, GetSegmentScope(segment));
    AddOwnerReport(store, segment.disk, facts);
  }
  facts.is_long_down = facts.is_long_down || context_.damage.HasConflict(segment, store);
  facts.is_delayed = facts.is_delayed || FindJoinTime(store, segment.disk).has_value();
  return facts;
}

void StoreMonitor::AddOwnerReport(StoreId store, DiskId disk, StoreFacts& facts) const {
  const DiskState* state = context_.state.FindDisk(disk);
  if (state == nullptr) return;
  const Exclusion* exclusion =
      GetExclusions(store).Find(kUnreachable, state->record.owner_instance());
  const Timing& timing = context_.node.GetTiming();
  facts.is_unreachable = exclusion != nullptr;
  facts.is_long_unreachable =
      exclusion != nullptr && context_.GetTime() - exclusion->start_time >
                                  std::min(GetEvacuationDelay(timing), timing.expulsion_timeout);
}

std::optional<Time> StoreMonitor::FindJoinTime(StoreId store, DiskId disk) const {
  const Exclusion* exclusion = GetExclusions(store).Find(kReturning);
  const DiskState* state = exclusion == nullptr ? nullptr : context_.state.FindDisk(disk);
  if (state == nullptr) return std::nullopt;
  // An instance is a random odd number, and 0 if the disk has no owner.
  const auto group = static_cast<int64_t>(state->record.owner_instance() / 2 % kJoinGroupCount);
  const Time join_time = exclusion->start_time +
                         (exclusion->end_time - exclusion->start_time) * group / kJoinGroupCount;
  return join_time > context_.GetTime() ? std::optional(join_time) : std::nullopt;
}

bool StoreMonitor::HasTwoServersWithout(const std::vector<StoreId>& stores,
                                        uint64_t instance) const {
  // Without an instance, every gateway must keep two servers.
  const auto is_unreachable = [&](const auto& row) {
    return row.first.first == kUnreachable &&
           (instance == kWholeStore || row.first.second == instance);
  };
  std::optional<ServerId> first_server;
  for (const auto& [store, state] : context_.state.stores) {
    if (std::ranges::count(stores, store) != 0 || !GetFacts(store).MayJoin() ||
        std::ranges::any_of(GetExclusions(store).rows, is_unreachable)) {
      continue;
    }
    if (first_server && *first_server != state.record.server()) return true;
    first_server = state.record.server();
  }
  return false;
}

std::vector<StoreId> StoreMonitor::ApplyEvent(const std::vector<StoreId>& stores,
                                              const ExclusionEvent& event) {
  const auto summarize = [](const StoreExclusions& exclusions) {
    return std::tuple(exclusions.rows.size(), exclusions.IsUp(), exclusions.Contains(kDown),
                      exclusions.Contains(kSlow));
  };
  const Time now = context_.GetTime();
  std::vector<StoreId> changed_stores;
  for (const StoreId store : stores) {
    if (context_.state.FindStore(store) == nullptr) {
      excluded_stores_.erase(store);
      continue;
    }
    if (store >= table_.size()) table_.resize(store + size_t{1}, unknown_);
    StoreExclusions& exclusions = table_[store];
    const auto old_summary = summarize(exclusions);
    exclusions = ApplyExclusionEvent(std::move(exclusions), event, now,
                                     context_.node.GetTiming().expulsion_timeout / 2);
    if (summarize(exclusions) == old_summary) continue;
    excluded_stores_.erase(store);
    if (!exclusions.rows.empty()) excluded_stores_.insert(store);
    context_.placement.stores.at(store).is_up =
        !IsDown(store) && !exclusions.Contains(kMaintenance);
    if (const Exclusion* delay = exclusions.Find(kFlapping);
        delay != nullptr && delay->start_time == now) {
      MarkCovered("metadata.rejoin_delayed");
    }
    changed_stores.push_back(store);
    up_stores_.clear();
    on_change_(store, /*affects_settled=*/event.kind == EventKind::kStart);
  }
  return changed_stores;
}

void StoreMonitor::MarkUp(const std::vector<StoreId>& stores) {
  if (std::ranges::all_of(stores, [&](StoreId store) { return IsUp(store); })) return;
  const Time now = context_.GetTime();
  const bool has_returned = std::ranges::any_of(stores, [&](StoreId id) { return IsDown(id); });
  if (has_returned) {
    const auto gateway_count =
        static_cast<int64_t>(std::min(context_.state.gateways.size(), kMaxJoiningGatewayCount));
    join_end_time_ = std::min(std::max(join_end_time_, now) + kJoinInterval * gateway_count,
                              now + kMaxJoinPeriod);
  }
  const std::vector<StoreId> returned =
      ApplyEvent(stores, {.kind = EventKind::kHeartbeat, .join_end_time = join_end_time_});
  if (returned.empty()) return;
  std::string text = DescribeStores(returned) + " is up";
  if (const Exclusion* delay = table_[returned.front()].Find(kFlapping)) {
    text += fmt::format("; it rejoins in {:g} s because it has failed repeatedly",
                        ToSeconds(delay->end_time - now));
  }
  if (has_returned) context_.log.AddEvent(std::move(text));
}

void StoreMonitor::Exclude(const std::vector<StoreId>& stores, ExclusionReason reason,
                           const std::string& detail, ExclusionScope scope) {
  const bool was_down = std::ranges::all_of(stores, [&](StoreId id) { return IsDown(id); });
  std::vector<StoreId> excluded = ApplyEvent(stores, {EventKind::kStart, reason, scope, detail});
  std::erase_if(excluded,
                [&](StoreId id) { return context_.state.stores.at(id).record.is_expelled(); });
  if (excluded.empty() || was_down) return;
  const std::string name = DescribeStores(excluded);
  if (reason == kMaintenance) {
    MarkCovered("metadata.maintenance");
  } else if (reason == kStopping) {
    for (const StoreId store : excluded) ReportOnlyCopies(store);
    // This precedes the handover in the log, so a later leader knows that the stop was announced.
    tasks_.Spawn(RecordFailureHistories());
  } else if (reason == kSlow) {
    context_.log.AddEvent(fmt::format("{} is bypassed: {}", name, detail));
  } else if (reason == kUnreachable) {
    MarkCovered("metadata.avoid_unreachable");
    context_.log.AddRecurringEvent(
        fmt::format("{} is bypassed for the disks of {}, which cannot reach it", name, detail));
  } else if (reason == kDown || reason == kIsolated) {
    context_.log.AddEvent(
        fmt::format("{} is down: {}", name, table_[excluded.front()].FindOutage()->detail));
    // The gateway repeats its report if that still applies.
    EndUnaffordableExclusions(kUnreachable);
  }
  EndUnaffordableExclusions(kSlow);
}

void StoreMonitor::EndExclusion(const std::vector<StoreId>& stores, ExclusionReason reason,
                                const std::string& detail, ExclusionScope scope) {
  const std::vector<StoreId> readmitted = ApplyEvent(stores, {EventKind::kEnd, reason, scope});
  if (readmitted.empty() || detail.empty()) return;
  context_.log.AddEvent(fmt::format("{} is used again: {}", DescribeStores(readmitted), detail));
}

void StoreMonitor::ForgetGatewayReports(uint64_t instance) {
  std::vector<StoreId> stores;
  std::ranges::copy_if(excluded_stores_, std::back_inserter(stores), [&](StoreId store) {
    return table_[store].Contains(kUnreachable, instance);
  });
  EndExclusion(stores, kUnreachable, "", instance);
}

void StoreMonitor::EndUnaffordableExclusions(ExclusionReason reason) {
  std::vector<std::pair<StoreId, ExclusionScope>> candidates;
  for (const StoreId store : excluded_stores_) {
    const auto& rows = table_[store].rows;
    for (auto row = rows.lower_bound({reason, 0}); row != rows.end() && row->first.first == reason;
         ++row) {
      candidates.emplace_back(store, row->first.second);
    }
  }
  for (const auto& [store, scope] : candidates) {
    if (!HasTwoServersWithout({store}, scope))
      EndExclusion({store}, reason, "new writes need it for their second copy", scope);
  }
}

void StoreMonitor::Tick() {
  ApplyEvent({excluded_stores_.begin(), excluded_stores_.end()}, {.kind = EventKind::kTick});
  EndUnaffordableExclusions(kSlow);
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

std::string StoreMonitor::DescribeStores(const std::vector<StoreId>& stores) const {
  const GlobalState& state = context_.state;
  const pb::ServerRecord& server = state.GetServerOf(stores.front());
  if (stores.size() > 1 || state.server_stores.at(server.id()).size() == 1) return server.name();
  return fmt::format("device {} of {}", state.stores.at(stores.front()).record.label(),
                     server.name());
}

Task<> StoreMonitor::RecordFailureHistories() {
  pb::Command command;
  for (const auto& [id, store] : context_.state.stores) {
    const StoreExclusions& exclusions = GetExclusions(id);
    const uint32_t failure_count = exclusions.CountRecentFailures(context_.GetTime());
    const pb::FailureHistory& recorded = store.record.failure_history();
    const Exclusion* outage = exclusions.FindOutage();
    const Duration outage_time =
        outage == nullptr ? Duration::zero() : context_.GetTime() - outage->start_time;
    const Duration unrecorded_time = outage_time - std::chrono::milliseconds(recorded.outage_ms());
    const bool is_outage_recorded =
        unrecorded_time >= Duration::zero() &&
        (unrecorded_time < kOutageRecordInterval || store.record.is_expelled());
    const bool is_announced =
        outage == nullptr ? exclusions.Contains(kStopping) : outage->is_announced;
    if (!exclusions.is_known ||
        (is_outage_recorded && recorded.is_outage_announced() == is_announced &&
         recorded.recent_failure_count() == failure_count &&
         recorded.has_pending_delay() == exclusions.has_pending_delay)) {
      continue;
    }
    pb::Command::FailureHistories::Store& entry =
        *command.mutable_failure_histories()->add_stores();
    entry.set_id(id);
    entry.mutable_history()->set_recent_failure_count(failure_count);
    entry.mutable_history()->set_has_pending_delay(exclusions.has_pending_delay);
    entry.mutable_history()->set_outage_ms(outage_time / 1ms);
    entry.mutable_history()->set_is_outage_announced(is_announced);
  }
  if (!command.has_failure_histories()) co_return;
  const Status status = co_await context_.log.Commit(std::move(command));
  status.IgnoreError();
}

}  // namespace petal
