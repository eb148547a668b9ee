#include "metadata/leader/reconfiguration/read_lease_record.h"

#include <algorithm>

namespace petal {
namespace {

constexpr Duration kPollInterval = 100ms;

Task<Status> CommitOwnReadLease(LeaderContext& context) {
  pb::Command command;
  command.set_max_read_lease_ns(context.node.GetTiming().read_lease.count());
  co_return co_await context.log.Commit(std::move(command));
}

// A gateway adopts a shorter lease when it registers.
bool HaveAllOwnersRegistered(const GlobalState& state, GatewaySessions& gateways) {
  return std::all_of(state.disks.begin(), state.disks.end(), [&](const auto& entry) {
    const std::string& owner = entry.second.record.owner();
    return (owner.empty() || gateways.FindSession(owner, entry.first) != nullptr) &&
           entry.second.IsFenced();
  });
}

}  // namespace

Task<Status> RaiseMaxReadLease(LeaderContext& context) {
  if (context.state.max_read_lease >= context.node.GetTiming().read_lease) {
    co_return absl::OkStatus();
  }
  co_return co_await CommitOwnReadLease(context);
}

Task<> MaintainMaxReadLease(LeaderContext& context, GatewaySessions& gateways) {
  const GlobalState& state = context.state;
  const Duration read_lease = context.node.GetTiming().read_lease;
  while (state.max_read_lease != read_lease) {
    co_await Sleep(context.node.loop, kPollInterval);
    Status status = co_await RaiseMaxReadLease(context);
    if (state.max_read_lease > read_lease && HaveAllOwnersRegistered(state, gateways)) {
      co_await Sleep(context.node.loop, state.max_read_lease);
      status = co_await CommitOwnReadLease(context);
    }
    status.IgnoreError();
  }
}

}  // namespace petal
