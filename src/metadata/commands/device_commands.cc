#include "metadata/commands/device_commands.h"

#include <fmt/format.h>

#include <utility>

#include "base/parse.h"

namespace petal {
namespace {

constexpr Duration kMaxMaintenanceDuration = 168h;

pb::StoreRecord::DrainState GetNextDrainState(const pb::StoreRecord& record,
                                              const pb::Command::Admin& command) {
  const bool is_failing = record.drain_state() == pb::StoreRecord::DRAINING_AS_FAILING ||
                          record.drain_state() == pb::StoreRecord::EXEMPT_FROM_DRAIN;
  if (command.request().drain_device().cancel()) {
    return is_failing ? pb::StoreRecord::EXEMPT_FROM_DRAIN : pb::StoreRecord::NOT_DRAINING;
  }
  return is_failing || command.is_automatic() ? pb::StoreRecord::DRAINING_AS_FAILING
                                              : pb::StoreRecord::DRAINING_ON_REQUEST;
}

}  // namespace

const pb::StoreRecord* FindDevice(const GlobalState& state, const std::string& server_name,
                                  const std::string& label) {
  const pb::ServerRecord* server = state.FindServer(server_name);
  if (server == nullptr) return nullptr;
  const pb::StoreRecord* earliest = nullptr;
  for (const StoreId id : state.server_stores.at(server->id())) {
    const pb::StoreRecord& record = state.stores.at(id).record;
    if (record.label() != label || record.is_replaced()) continue;
    if (earliest == nullptr || record.incarnation() < earliest->incarnation()) earliest = &record;
  }
  return earliest;
}

StatusOr<const pb::StoreRecord*> GetDevice(const GlobalState& state, const std::string& server_name,
                                           const std::string& label) {
  PETAL_RETURN_IF_ERROR(GetServer(state, server_name).status());
  if (const pb::StoreRecord* device = FindDevice(state, server_name, label)) return device;
  return absl::NotFoundError(fmt::format(
      "{} has no device {:?}; `petal server list --devices` shows them", server_name, label));
}

StatusOr<Mutation> PrepareRemoveDevice(const GlobalState& state,
                                       const pb::AdminRequest::RemoveServer& request) {
  PETAL_ASSIGN_OR_RETURN(const pb::StoreRecord* device,
                         GetDevice(state, request.name(), request.device()));
  pb::StoreRecord record = *device;
  record.set_is_expelled(true);
  record.set_is_replaced(true);
  return Mutation([record, name = request.name()](GlobalState& target) {
    if (IsStoreDraining(record) && !target.HoldsData(record.id())) {
      target.RemoveStore(record.id(), /*may_return=*/false);
    } else {
      target.PutStore(record);
    }
    target.AddEvent(fmt::format("an operator removed device {} of {}", record.label(), name));
  });
}

StatusOr<Mutation> PrepareDrainDevice(const GlobalState& state, const pb::Command::Admin& command) {
  const pb::AdminRequest::DrainDevice& request = command.request().drain_device();
  PETAL_RETURN_IF_ERROR(RequireFeatureLevel(state, kFeatureLevelV06, "`server drain --device`"));
  PETAL_ASSIGN_OR_RETURN(const pb::StoreRecord* device,
                         GetDevice(state, request.name(), request.device()));
  pb::StoreRecord record = *device;
  record.set_drain_state(GetNextDrainState(record, command));
  if (record.drain_state() == device->drain_state()) return Mutation();
  const std::string event = fmt::format(
      "{} {} draining device {} of {}", command.is_automatic() ? "the leader" : "an operator",
      request.cancel() ? "stopped" : "started", record.label(), request.name());
  return Mutation([record, event](GlobalState& target) {
    target.PutStore(record);
    target.AddEvent(event);
  });
}

StatusOr<Mutation> PrepareSetMaintenance(const GlobalState& state,
                                         const pb::Command::Admin& command) {
  const pb::AdminRequest::SetMaintenance& request = command.request().set_maintenance();
  PETAL_RETURN_IF_ERROR(RequireFeatureLevel(state, kFeatureLevelV06, "`server maintenance`"));
  PETAL_ASSIGN_OR_RETURN(const pb::ServerRecord* server, GetServer(state, request.name()));
  if (std::cmp_greater(request.duration_ms(), kMaxMaintenanceDuration / 1ms)) {
    return absl::InvalidArgumentError(
        fmt::format("a maintenance lasts at most {}; drain the server instead",
                    FormatDuration(kMaxMaintenanceDuration)));
  }
  const Duration duration = std::chrono::milliseconds(request.duration_ms());
  const bool is_end = duration == Duration::zero();
  if (is_end && server->maintenance_epoch() == 0) return Mutation();
  const std::string event =
      !is_end ? fmt::format("an operator put {} into maintenance for {}", request.name(),
                            FormatDuration(duration))
      : command.is_automatic()
          ? fmt::format("the maintenance of {} has expired", request.name())
          : fmt::format("an operator ended the maintenance of {}", request.name());
  return Mutation([old_record = *server, duration, is_end, event](GlobalState& target) {
    pb::ServerRecord record = old_record;
    record.set_maintenance_end_ms(is_end ? 0 : target.command_time_ms + duration / 1ms);
    record.set_maintenance_epoch(is_end ? 0 : target.epoch);
    target.PutServer(record);
    target.AddEvent(event);
  });
}

}  // namespace petal
