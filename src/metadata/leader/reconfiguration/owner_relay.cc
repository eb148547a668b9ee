#include "metadata/leader/reconfiguration/owner_relay.h"

#include "base/coverage.h"
#include "protocol/routing/signed_call.h"

namespace petal {
namespace {

// The gateway applies the call's own timeout, after any wait for earlier calls to the server.
constexpr Duration kMaxQueueTime = 30min;
constexpr Duration kPollInterval = 250ms;
constexpr Duration kPollResultLifetime = 3s;

Task<> DeliverResult(Task<CallResult> call, std::function<void(CallResult)> on_done) {
  on_done(co_await call);
}

}  // namespace

const GatewaySession* OwnerRelay::FindGateway(DiskId disk) {
  const DiskState* state = context_.state.FindDisk(disk);
  if (state == nullptr) return nullptr;
  if (!state->record.owner().empty()) return gateways_.FindSession(state->record.owner(), disk);
  for (const std::string& gateway : state->ListGateways()) {
    if (gateways_.IsConnected(gateway, disk)) return gateways_.FindSession(gateway, disk);
  }
  return nullptr;
}

Task<CallResult> OwnerRelay::CallStore(DiskId disk, StoreId store, pb::Request request,
                                       Duration timeout) {
  const GlobalState& state = context_.state;
  const GatewaySession* session = FindGateway(disk);
  if (session == nullptr || state.FindStore(store) == nullptr) {
    co_return absl::UnavailableError("the disk's owner has no session, or the store was removed");
  }
  SignedCall call{.address = state.GetAddress(store),
                  .store = store,
                  .incarnation = state.store_boots.at(store).incarnation,
                  .request = std::move(request),
                  .timeout = timeout,
                  .queue_timeout = kMaxQueueTime};
  context_.view_signer.SetKey(state.view_key);
  Future<CallResult> answered(context_.node.loop);
  TaskScope tasks;
  tasks.Spawn(DeliverResult(CallThroughGateway(context_.node.loop, context_.view_signer,
                                               session->channel, std::move(call)),
                            answered.GetSetter()));
  tasks.Spawn(FailWhenDisconnected(session->name, disk, answered.GetSetter()));
  co_return co_await answered;
}

Task<> OwnerRelay::FailWhenDisconnected(std::string gateway, DiskId disk,
                                        ResultCallback on_failure) {
  while (gateways_.IsConnected(gateway, disk)) {
    co_await Sleep(context_.node.loop, context_.node.GetTiming().heartbeat_interval / 2);
  }
  on_failure(absl::UnavailableError("the disk's owner is silent"));
}

Task<> OwnerRelay::ProbeStore(DiskId disk, StoreId store, ResultCallback on_done) {
  Task<CallResult> call =
      CallStore(disk, store, MakePing(), context_.node.GetTiming().device_timeout);
  on_done(co_await call);
}

Task<OwnerRelay::Paths> OwnerRelay::ProbeStores(DiskId disk, std::vector<StoreId> stores) {
  MarkCovered("metadata.probe_through_owner");
  TaskScope probes;
  std::vector<Future<CallResult>> results;
  for (const StoreId store : stores) {
    probes.Spawn(ProbeStore(disk, store, results.emplace_back(context_.node.loop).GetSetter()));
  }
  Paths paths;
  for (size_t index = 0; index < stores.size(); ++index) {
    Future<CallResult>& answered = results[index];
    const CallResult result = co_await answered;
    if (result.ok() || absl::IsFailedPrecondition(result.status())) {
      paths[stores[index]] = result.ok();
    }
  }
  co_return paths;
}

Liveness OwnerRelay::PollStore(DiskId disk, StoreId store) {
  const Time now = context_.GetTime();
  const Time min_time = now - kPollResultLifetime;
  const std::pair key(context_.state.disks.at(disk).record.owner(), store);
  if (!poll_states_.contains(key)) {
    std::erase_if(poll_states_,
                  [&](const auto& entry) { return entry.second.send_time < min_time; });
  }
  PollState& state = poll_states_[key];
  if (state.send_time <= now - kPollInterval) {
    state.send_time = now;
    poll_tasks_.Spawn(ProbeStore(disk, store, [this, key](const CallResult& result) {
      PollState& polled = poll_states_[key];
      (result.ok() ? polled.answer_time : polled.failure_time) = context_.GetTime();
    }));
  }
  if (state.answer_time >= min_time) return Liveness::kUp;
  return state.failure_time >= min_time ? Liveness::kDown : Liveness::kUnknown;
}

}  // namespace petal
