#include "metadata/leader/admin/device_service.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/coverage.h"
#include "base/parse.h"
#include "metadata/commands/device_commands.h"
#include "metadata/commands/membership_commands.h"
#include "metadata/leader/admin/removal_checks.h"
#include "metadata/leader/capacity/capacity_admission.h"

namespace petal {
namespace {

constexpr Duration kDeviceCheckInterval = 1s;
// The client repeats a request that takes longer, as the recovery of a large store can.
constexpr Duration kDeviceCallTimeout = 30s;
// A healthy drive damages a few blocks in its life.
constexpr uint64_t kFailingBlockCount = 64;
// The capacity also varies with the recovery records that a store keeps.
constexpr uint64_t kMinRecordedGrowth = kMiB;

Task<Status> CallThread(Channel& channel, const pb::Request& request) {
  const CallResult result = co_await channel.Call(request, kDeviceCallTimeout);
  if (result.ok() || (channel.IsOpen() && !absl::IsDeadlineExceeded(result.status())))
    co_return result.status();
  co_return absl::UnavailableError(
      fmt::format("{} has not answered the leader", channel.GetPeer().name()));
}

void AddRemovedStoreUuids(const GlobalState& state, pb::Request& request) {
  for (const auto& [uuid, may_register] : state.former_stores) {
    if (!may_register) request.add_removed_store_uuids(uuid);
  }
}

}  // namespace

std::vector<std::shared_ptr<Channel>> DeviceService::ListChannels(
    const std::string& server_name) const {
  std::vector<const ServerSession*> sessions;
  for (const auto& [address, session] : servers_.GetSessions()) {
    if (session.channel->GetPeer().name() == server_name) sessions.push_back(&session);
  }
  std::ranges::stable_sort(sessions, {}, [](const auto* each) { return each->stores.size(); });
  std::vector<std::shared_ptr<Channel>> channels(sessions.size());
  std::ranges::transform(sessions, channels.begin(), &ServerSession::channel);
  return channels;
}

Task<Status> DeviceService::CallAllThreads(const std::string& server_name,
                                           const pb::Request& request) {
  PETAL_CO_ASSIGN_OR_RETURN(const pb::ServerRecord* server, GetServer(context_.state, server_name));
  for (const StoreId id : context_.state.server_stores.at(server->id())) {
    if (servers_.FindSession(id) != nullptr || monitor_.IsDown(id)) continue;
    co_return absl::UnavailableError(fmt::format("{} is reconnecting to the leader", server_name));
  }
  Status result = absl::NotFoundError("no thread has the device");
  const std::vector<std::shared_ptr<Channel>> channels = ListChannels(server_name);
  for (const std::shared_ptr<Channel>& channel : channels) {
    const Status status = co_await CallThread(*channel, request);
    if (absl::IsNotFound(status)) continue;
    PETAL_CO_RETURN_IF_ERROR(status);
    result = status;
  }
  co_return result;
}

Task<Status> DeviceService::AddDevice(const pb::AdminRequest::AddDevice& request) {
  const GlobalState& state = context_.state;
  const std::string& name = request.name();
  const std::string& label = request.device();
  PETAL_CO_RETURN_IF_ERROR(RequireFeatureLevel(state, kFeatureLevelV06, "`server add-device`"));
  PETAL_CO_ASSIGN_OR_RETURN(const pb::ServerRecord* server, GetServer(state, name));
  if (label.empty() || label.size() > kMaxDeviceTextLength) {
    co_return absl::InvalidArgumentError(
        fmt::format("a device's path has 1 to {} characters", kMaxDeviceTextLength));
  }
  const pb::StoreRecord* device = FindDevice(state, name, label);
  if (device != nullptr && !monitor_.IsDown(device->id())) {
    if (monitor_.IsUp(device->id())) co_return absl::OkStatus();
    co_return absl::UnavailableError(fmt::format("device {} of {} is not yet up", label, name));
  }
  if (server->is_draining()) {
    co_return absl::FailedPreconditionError(
        fmt::format("{0} is draining; run `petal server drain {0} --cancel` first", name));
  }
  pb::Request call;
  call.set_close_device(label);
  if (const Status status = co_await CallAllThreads(name, call); !absl::IsNotFound(status))
    PETAL_CO_RETURN_IF_ERROR(status);
  const std::vector<std::shared_ptr<Channel>> channels = ListChannels(name);
  if (channels.empty()) {
    co_return absl::UnavailableError(
        fmt::format("{} is not connected to the leader; start it first", name));
  }
  call.set_open_device(label);
  AddRemovedStoreUuids(state, call);
  PETAL_CO_RETURN_IF_ERROR(co_await CallThread(*channels.front(), call));
  co_return absl::UnavailableError(fmt::format("{} has not yet registered device {}", name, label));
}

Task<Status> DeviceService::DrainDevice(const pb::AdminRequest& request, bool is_automatic) {
  const GlobalState& state = context_.state;
  const pb::AdminRequest::DrainDevice& drain = request.drain_device();
  // The check must see every earlier drain.
  const Semaphore::Permit lock = co_await membership_.GetPlacementLock().Acquire();
  pb::Command command = MakeAdminCommand(request);
  command.mutable_admin()->set_is_automatic(is_automatic);
  PETAL_CO_ASSIGN_OR_RETURN(const Mutation mutation, PrepareAdminCommand(state, command.admin()));
  if (!mutation) co_return absl::OkStatus();
  const pb::StoreRecord& device = *FindDevice(state, drain.name(), drain.device());
  if (is_automatic && device.drain_state() != pb::StoreRecord::NOT_DRAINING)
    co_return absl::OkStatus();
  if (!drain.cancel()) PETAL_CO_RETURN_IF_ERROR(AdmitDeviceDrain(context_, monitor_, device));
  MarkCovered(is_automatic ? "metadata.drain_failing_device" : "metadata.drain_device");
  co_return co_await context_.log.Commit(std::move(command));
}

Task<Status> DeviceService::AdmitRemoval(StoreId id) {
  const GlobalState& state = context_.state;
  const pb::StoreRecord device = state.stores.at(id).record;
  const std::string name = state.GetServerOf(id).name();
  if (!monitor_.IsDown(id)) {
    if (IsStoreDraining(device) && !state.HoldsData(id)) co_return absl::OkStatus();
    // A drained device takes a spare for which no other is available.
    if (IsStoreDraining(device) && !state.placement.store_slot_counts.contains(id)) {
      co_return absl::UnavailableError(fmt::format(
          "device {} of {} still holds replicas; check `petal status`", device.label(), name));
    }
    if (!monitor_.IsUp(id)) co_return monitor_.CheckKnowsAllStores();
    co_return absl::FailedPreconditionError(
        fmt::format("device {0} of {1} is in use; run `petal server drain {1} --device {0}` first",
                    device.label(), name));
  }
  PETAL_CO_RETURN_IF_ERROR(CheckHoldsNoOnlyCopy(context_, monitor_, reporter_, id));
  const Status refusal = CheckHoldsNoOnlyIntactBlock(context_, id);
  // The other blocks need their second copy, without which `disk recover` gives up no replica.
  if (!refusal.ok() && !device.is_expelled()) {
    std::string event = fmt::format("an operator expelled device {} of {}", device.label(), name);
    PETAL_CO_RETURN_IF_ERROR(
        co_await membership_.SetExpelled(std::vector<StoreId>(1, id), true, std::move(event)));
  }
  co_return AddExpulsionNote(state, id, refusal);
}

Task<Status> DeviceService::CommitRemoval(const pb::AdminRequest& request) {
  const GlobalState& state = context_.state;
  const pb::AdminRequest::RemoveServer& removal = request.remove_server();
  const Semaphore::Permit lock = co_await membership_.GetPlacementLock().Acquire();
  pb::Command command = MakeAdminCommand(request);
  PETAL_CO_ASSIGN_OR_RETURN(const Mutation mutation, PrepareAdminCommand(state, command.admin()));
  if (!mutation) co_return absl::OkStatus();
  const StoreId id = FindDevice(state, removal.name(), removal.device())->id();
  PETAL_CO_RETURN_IF_ERROR(co_await AdmitRemoval(id));
  co_return co_await context_.log.Commit(std::move(command));
}

Task<Status> DeviceService::RemoveDevice(const pb::AdminRequest& request) {
  const Status status = co_await CommitRemoval(request);
  if ((!status.ok() && !absl::IsNotFound(status)) ||
      context_.state.feature_level < kFeatureLevelV06) {
    co_return status;
  }
  // After a repetition, the label can belong to a newer device.
  if (status.ok() && FindDevice(context_.state, request.remove_server().name(),
                                request.remove_server().device()) != nullptr) {
    co_return status;
  }
  // The server may also have a device that has never opened, or that was removed in its absence.
  pb::Request call;
  call.set_release_device(request.remove_server().device());
  AddRemovedStoreUuids(context_.state, call);
  const Status release_status = co_await CallAllThreads(request.remove_server().name(), call);
  co_return absl::IsNotFound(release_status) ? status : release_status;
}

std::vector<pb::AdminRequest> DeviceService::ListAutomaticRequests() const {
  const GlobalState& state = context_.state;
  std::vector<pb::AdminRequest> requests;
  const auto set_device = [&](StoreId id, auto& action) {
    action.set_name(state.GetServerOf(id).name());
    action.set_device(state.stores.at(id).record.label());
  };
  // A request names a store by its label, which a later store may have taken.
  const auto has_label = [&](StoreId id) {
    const StoreState* store = state.FindStore(id);
    return store != nullptr &&
           FindDevice(state, state.GetServerOf(id).name(), store->record.label()) == &store->record;
  };
  for (const auto& [address, session] : servers_.GetSessions()) {
    for (const StoreId id : session.stores) {
      if (context_.counters.Get(id).restored_block_count >= kFailingBlockCount && has_label(id) &&
          state.stores.at(id).record.drain_state() == pb::StoreRecord::NOT_DRAINING) {
        set_device(id, *requests.emplace_back().mutable_drain_device());
      }
    }
    for (const StoreId id : session.unlisted_stores) {
      if (has_label(id) && monitor_.IsDown(id) &&
          state.store_boots.at(id).incarnation <= session.epoch) {
        set_device(id, *requests.emplace_back().mutable_remove_server());
      }
    }
  }
  return requests;
}

Task<> DeviceService::RecordEnlargedDevices() {
  pb::Command command;
  for (const auto& [id, store] : context_.state.stores) {
    const StoreCounters::Counters reported = context_.counters.Get(id);
    if (reported.incarnation != store.record.incarnation() ||
        reported.capacity_bytes < store.record.capacity_bytes() + kMinRecordedGrowth) {
      continue;
    }
    pb::Command::Counters::Store& counters = *command.mutable_counters()->add_stores();
    counters.set_id(id);
    counters.set_incarnation(reported.incarnation);
    counters.set_capacity_bytes(reported.capacity_bytes);
    command.add_events(fmt::format("device {} of {} has grown to {}", store.record.label(),
                                   context_.state.GetServerOf(id).name(),
                                   FormatSize(reported.capacity_bytes)));
  }
  if (!command.has_counters()) co_return;
  const Semaphore::Permit lock = co_await membership_.GetPlacementLock().Acquire();
  const Status status = co_await context_.log.Commit(std::move(command));
  status.IgnoreError();
}

Task<> DeviceService::Run() {
  while (true) {
    co_await Sleep(context_.node.loop, kDeviceCheckInterval);
    if (context_.state.feature_level < kFeatureLevelV06 || !context_.log.GetLog().IsProven())
      continue;
    co_await RecordEnlargedDevices();
    std::vector<pb::AdminRequest> requests = ListAutomaticRequests();
    for (pb::AdminRequest& request : requests) {
      request.set_idempotency_key(context_.node.loop.GetRandom());
      Task<Status> change = request.has_drain_device() ? DrainDevice(request, /*is_automatic=*/true)
                                                       : CommitRemoval(request);
      // The next check repeats a request that was refused.
      const Status status = co_await change;
      status.IgnoreError();
    }
  }
}

}  // namespace petal
