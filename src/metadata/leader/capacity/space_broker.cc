#include "metadata/leader/capacity/space_broker.h"

#include <deque>
#include <set>

#include "base/coverage.h"
#include "protocol/io_messages.h"

namespace petal {
namespace {

// A store frees the blocks of a moved replica within this time.
constexpr Duration kReplicaDeletionTime = 1s;
// Bounds the damage of a faulty gateway. A gateway has less in flight.
constexpr uint64_t kMaxDemandBytes = 64 * kGiB;

Status MakeNoSpaceError() { return absl::ResourceExhaustedError("no space is left for new data"); }

// Returns kUnavailable, for which the gateway repeats its request, while the answer is unknown.
Status CheckUsableCapacity(SpaceLedger& space, const SpaceLedger::Demands& demands) {
  if (!space.FitsUsableCapacity(demands)) return MakeNoSpaceError();
  if (space.FitsWithUncertainBytes(demands)) return absl::OkStatus();
  MarkCovered("metadata.write_waits_for_lagging_copies");
  return absl::UnavailableError("the amount of data is unknown while copies are not current");
}

}  // namespace

Task<> SpaceBroker::RefreshLimits(const std::vector<StoreId>& stores) {
  pb::Request request;
  request.mutable_refresh_write_limits();
  std::set<const ServerSession*> sessions;
  std::deque<Future<CallResult>> calls;
  for (const StoreId store : stores) {
    const ServerSession* session = servers_.FindSession(store);
    if (session == nullptr || !sessions.insert(session).second) continue;
    calls.push_back(session->channel->Call(request, context_.node.GetTiming().heartbeat_interval));
  }
  for (Future<CallResult>& call : calls) {
    const CallResult result = co_await call;
    result.IgnoreError();
  }
}

Task<Status> SpaceBroker::EnsureDeviceSpace(const SpaceLedger::Demands& demands) {
  Status status;
  for (const auto& demand : demands) {
    const StoreId store = demand.first;
    if (context_.space.GetDeviceFreeBytes(store) >= demand.second) continue;
    const bool is_moving = co_await membership_.RelieveStore(
        store, context_.space.GetMaxFillBefore(store, demand.second));
    if (is_moving) relief_times_[store] = context_.GetTime();
    const auto relief = relief_times_.find(store);
    if (relief == relief_times_.end() || context_.GetTime() - relief->second > kReplicaDeletionTime)
      co_return MakeNoSpaceError();
    MarkCovered("metadata.write_waits_for_move");
    status = absl::UnavailableError("a move is freeing the space");
  }
  co_return status;
}

Task<CallResult> SpaceBroker::HandleRequest(pb::RequestSpace request) {
  const GlobalState& state = context_.state;
  SpaceLedger& space = context_.space;
  SpaceLedger::Demands demands;
  std::vector<StoreId> stores;
  for (const pb::RequestSpace::Store& store : request.stores()) {
    if (!state.stores.contains(store.id())) continue;
    // Gateways learn the free space in these units.
    const uint64_t unit_count =
        DivideRoundingUp(std::min(store.byte_count(), kMaxDemandBytes), IoReply::kFreeSpaceUnit);
    demands[store.id()] = static_cast<double>(unit_count * IoReply::kFreeSpaceUnit);
    stores.push_back(store.id());
  }
  PETAL_CO_RETURN_IF_ERROR(CheckUsableCapacity(space, demands));
  const Semaphore::Permit lock = co_await lock_.Acquire();
  co_await RefreshLimits(stores);
  PETAL_CO_RETURN_IF_ERROR(CheckUsableCapacity(space, demands));
  PETAL_CO_RETURN_IF_ERROR(co_await EnsureDeviceSpace(demands));
  if (space.FitsWriteLimits(demands)) co_return pb::Response();

  MarkCovered("metadata.transfer_quota");
  space.WithholdQuota(demands);
  std::vector<StoreId> all_stores;
  for (const auto& [id, store] : context_.placement.stores) {
    if (store.is_up) all_stores.push_back(id);
  }
  co_await RefreshLimits(all_stores);
  PETAL_CO_RETURN_IF_ERROR(CheckUsableCapacity(space, demands));
  space.GrantQuota();
  co_await RefreshLimits(stores);
  co_return pb::Response();
}

}  // namespace petal
