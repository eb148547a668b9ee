#include "metadata/leader/membership/duplicate_guard.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include "base/coverage.h"
#include "base/parse.h"
#include "metadata/commands/membership_commands.h"
#include "metadata/rules/store_relation.h"

namespace petal {
namespace {

// Both are below the read lease, for which a gateway without proof of its predecessor's exit waits.
constexpr Duration kAnswerTimeout = 1s;
constexpr Duration kReconnectionTime = 2s;
constexpr Duration kReconnectionPollInterval = 20ms;
constexpr Duration kReadmissionDelay = 10s;

// A registered store that a registration would take over or replace.
struct Incumbent {
  pb::StoreRecord record;
  // The newcomer has an older image of this store, at another address.
  bool is_newcomer_outdated = false;
  bool has_displaced_newcomer = false;
};

// Returns whether `store` has a replica, even an offline one that a spare could complete, of a
// segment without another running current replica.
bool IsNeededBySegment(const GlobalState& state, const StoreMonitor& monitor, StoreId store) {
  const auto is_other_copy = [&](const ReplicaEntry& entry) {
    return entry.store != store && entry.state == ReplicaState::kCurrent &&
           !monitor.IsDown(entry.store);
  };
  return std::ranges::any_of(state.stores.at(store).segments, [&](SegmentId id) {
    return std::ranges::none_of(state.FindSegment(id)->config.replicas, is_other_copy);
  });
}

void AddIncumbents(const GlobalState& state, const StoreMonitor& monitor,
                   const pb::Command::RegisterStores& command, int index,
                   std::vector<Incumbent>& incumbents) {
  const pb::ServerRecord* server = state.FindServer(command.request().name());
  const pb::RegisterServer::Store& store = command.request().stores(index);
  const pb::StoreRecord* known = FindStoreRecord(state, store.uuid());
  if (server == nullptr) return;
  bool holds_needed_data = false;
  if (known != nullptr) {
    if (known->boot_id() == store.boot_id() || known->server() != server->id()) return;
    const bool is_intact = IsStoreIntact(*known, store, command.observed_boots(index));
    holds_needed_data = is_intact && state.HoldsData(known->id());
    incumbents.push_back({*known, !is_intact && known->address() != command.request().address(),
                          absl::c_linear_search(known->earlier_boot_ids(), store.boot_id())});
    // The store that has its label keeps serving its own replicas.
    if (is_intact && known->is_replaced() && IsNeededBySegment(state, monitor, known->id())) return;
  }
  for (const StoreId id : state.server_stores.at(server->id())) {
    const pb::StoreRecord& record = state.stores.at(id).record;
    if (&record == known || record.label() != store.label() || record.is_replaced()) continue;
    // A store takes its label back from an empty one that replaced it during its absence.
    if (!holds_needed_data || known->id() > id) {
      const bool is_displaced = known == nullptr && command.request().was_refused() &&
                                state.former_stores.contains(store.uuid());
      incumbents.push_back({.record = record, .has_displaced_newcomer = is_displaced});
    }
  }
}

// Returns whether the process that registered `record` still serves that store.
Task<bool> IsStoreServed(LeaderContext& context, ServerSessions& sessions,
                         const pb::StoreRecord& record, const std::string& newcomer_address) {
  pb::Request request = MakePing();
  std::shared_ptr<Channel> channel;
  if (const ServerSession* session = sessions.FindSession(record.id())) {
    channel = session->channel;
  } else if (record.address() == newcomer_address) {
    co_return false;
  } else {
    // Any process that has taken the address over would answer a ping.
    request.set_test_store(record.id());
    channel = Channel::Connect(context.node, pb::ROLE_STORAGE, record.address());
  }
  const CallResult answer =
      co_await channel->Call(request, context.node.GetTiming().ScaleLeaderTimeout(kAnswerTimeout));
  co_return answer.ok();
}

std::string DescribeEarlierRefusal(const LeaderContext& context, const std::string& name) {
  return fmt::format(
      "this process was refused as a copy of {}, so it takes over only after the original has been "
      "away for {}; if the original is stopped for good, restart this process",
      name, FormatDuration(context.node.GetTiming().expulsion_timeout));
}

Duration GetAbsence(const LeaderContext& context, const StoreMonitor& monitor, StoreId store) {
  return monitor.IsDown(store) ? context.GetTime() - monitor.GetExclusions(store).change_time
                               : Duration::zero();
}

// Returns why `request` cannot yet succeed an incumbent that does not answer; empty if it can.
std::string ExplainStoreDelay(const LeaderContext& context, const StoreMonitor& monitor,
                              const pb::RegisterServer& request, const Incumbent& incumbent) {
  const pb::StoreRecord& record = incumbent.record;
  const Duration absence = GetAbsence(context, monitor, record.id());
  if (incumbent.has_displaced_newcomer) {
    if (absence >= kReadmissionDelay) return "";
    return fmt::format("a copy of device {} has registered at {}, and may only be restarting",
                       record.label(), record.address());
  }
  if (record.is_expelled() || absence >= context.node.GetTiming().expulsion_timeout) return "";
  if (incumbent.is_newcomer_outdated) {
    return fmt::format(
        "device {0} is an outdated copy of the one at {1}, and joins only once that is expelled; "
        "if the original is lost, run `petal server remove {2} --device {0}`",
        record.label(), record.address(), request.name());
  }
  return request.was_refused() ? DescribeEarlierRefusal(context, request.name()) : "";
}

// Returns the channel of any thread of `gateway`, or null.
std::shared_ptr<Channel> FindGatewayChannel(GatewaySessions& sessions,
                                            const pb::GatewayRecord& gateway) {
  for (uint32_t index = 0; index < gateway.shard_count(); ++index) {
    const GatewaySession* session = sessions.FindSession(gateway.name(), index);
    if (session != nullptr) return session->channel;
  }
  return nullptr;
}

Task<bool> IsGatewayRunning(LeaderContext& context, GatewaySessions& sessions,
                            const pb::GatewayRecord& gateway) {
  const Timing& timing = context.node.GetTiming();
  // A gateway has no address to probe, so a new leader waits for it to connect.
  while (sessions.MayStillRegister(gateway.name(), 0) &&
         sessions.GetSilence(gateway.name(), 0) < timing.ScaleLeaderTimeout(kReconnectionTime)) {
    co_await Sleep(context.node.loop, kReconnectionPollInterval);
  }
  const std::shared_ptr<Channel> channel = FindGatewayChannel(sessions, gateway);
  if (channel == nullptr) co_return false;
  const CallResult answer =
      co_await channel->Call(MakePing(), timing.ScaleLeaderTimeout(kAnswerTimeout));
  co_return answer.ok();
}

Status MakeOutdatedError() { return absl::UnavailableError("the registration is outdated"); }

}  // namespace

Status RefuseDuplicate(LeaderContext& context, const Channel& channel, const std::string& location,
                       const std::string& reason) {
  MarkCovered("metadata.duplicate_refused");
  // Otherwise it is the delayed registration of a process that has exited.
  if (channel.IsOpen()) {
    context.log.AddRecurringEvent(fmt::format("a second process named {}{} is refused; stop it",
                                              channel.GetPeer().name(), location));
  }
  return absl::AlreadyExistsError(reason);
}

Status CheckEarlierRefusal(LeaderContext& context, const StoreMonitor& monitor,
                           const Channel& channel, const pb::RegisterServer& request,
                           const std::vector<StoreId>& incumbents) {
  const GlobalState& state = context.state;
  const auto is_member = [&](const pb::RegisterServer::Store& store) {
    return ClassifyStore(state, store) == StoreRelation::kMember;
  };
  if (std::ranges::any_of(request.stores(), is_member)) return absl::OkStatus();
  for (const StoreId id : incumbents) {
    const StoreState* store = state.FindStore(id);
    if (store == nullptr || state.GetServerOf(id).name() != request.name()) continue;
    const std::string reason = ExplainStoreDelay(context, monitor, request, {store->record});
    if (!reason.empty())
      return RefuseDuplicate(context, channel, " at " + request.address(), reason);
  }
  return absl::OkStatus();
}

Task<Status> AdmitStores(LeaderContext& context, const StoreMonitor& monitor,
                         ServerSessions& sessions, std::shared_ptr<Channel> channel,
                         pb::Command::RegisterStores& command) {
  pb::RegisterServer& request = *command.mutable_request();
  request.clear_is_readmitted();
  std::vector<Incumbent> incumbents;
  for (int index = 0; index < request.stores_size(); ++index) {
    AddIncumbents(context.state, monitor, command, index, incumbents);
  }
  const bool is_displaced = std::ranges::any_of(incumbents, &Incumbent::has_displaced_newcomer);
  if (is_displaced) {
    // The delayed registration of an exited process must not be readmitted.
    const CallResult answer = co_await channel->Call(
        MakePing(), context.node.GetTiming().ScaleLeaderTimeout(kAnswerTimeout));
    if (!answer.ok()) co_return MakeOutdatedError();
  }

  std::string reason;
  std::set<std::string> probed_addresses;
  for (const Incumbent& incumbent : incumbents) {
    const pb::StoreRecord& record = incumbent.record;
    if (!probed_addresses.insert(record.address()).second) continue;
    const bool is_served = co_await IsStoreServed(context, sessions, record, request.address());
    if (!is_served) continue;
    reason = fmt::format(
        "{} already runs at {} with device {}; stop this server, or give it its own name, "
        "credential and devices",
        request.name(), record.address(), record.label());
    break;
  }
  for (const Incumbent& incumbent : incumbents) {
    const StoreState* store = context.state.FindStore(incumbent.record.id());
    if (store == nullptr || store->record.incarnation() != incumbent.record.incarnation()) {
      co_return MakeOutdatedError();
    }
    if (reason.empty()) reason = ExplainStoreDelay(context, monitor, request, incumbent);
  }
  if (!reason.empty()) {
    co_return RefuseDuplicate(context, *channel, " at " + request.address(), reason);
  }
  request.set_is_readmitted(is_displaced);
  co_return absl::OkStatus();
}

bool MayRegainLabel(const LeaderContext& context, const StoreMonitor& monitor,
                    const pb::StoreRecord& record) {
  const GlobalState& state = context.state;
  if (!record.is_replaced() || !monitor.GetFacts(record.id()).MayJoin()) {
    return false;
  }
  return std::ranges::any_of(state.server_stores.at(record.server()), [&](StoreId id) {
    const pb::StoreRecord& successor = state.stores.at(id).record;
    return successor.label() == record.label() && !successor.is_replaced() &&
           GetAbsence(context, monitor, id) >= kReadmissionDelay;
  });
}

Task<Status> AdmitGateway(LeaderContext& context, GatewaySessions& sessions,
                          std::shared_ptr<Channel> channel, pb::RegisterGateway& request) {
  request.clear_is_readmitted();
  const auto& gateways = context.state.gateways;
  const std::string& name = request.name();
  if (!gateways.contains(name)) co_return absl::OkStatus();
  const pb::GatewayRecord incumbent = gateways.at(name);
  if (incumbent.instance() == request.instance() ||
      absl::c_linear_search(request.exited_instances(), incumbent.instance())) {
    co_return absl::OkStatus();
  }

  const bool is_running = co_await IsGatewayRunning(context, sessions, incumbent);
  if (!gateways.contains(name) || gateways.at(name).instance() != incumbent.instance()) {
    co_return MakeOutdatedError();
  }
  const bool is_displaced =
      absl::c_linear_search(incumbent.earlier_instances(), request.instance());
  const Duration absence = sessions.GetSilence(name, 0);
  std::string reason;
  if (is_running) {
    reason = fmt::format(
        "{} already runs in another process; stop this one, or give it its own name and credential",
        name);
  } else if (is_displaced && absence < kReadmissionDelay) {
    reason = fmt::format("a newer process has registered as {}, and may only be restarting", name);
  } else if (!is_displaced && request.was_refused() &&
             absence < context.node.GetTiming().expulsion_timeout) {
    reason = DescribeEarlierRefusal(context, name);
  }
  if (!reason.empty()) co_return RefuseDuplicate(context, *channel, "", reason);
  request.set_is_readmitted(is_displaced);
  co_return absl::OkStatus();
}

}  // namespace petal
