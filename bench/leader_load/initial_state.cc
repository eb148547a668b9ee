#include "initial_state.h"

#include <fmt/format.h>

#include "metadata/commands/commands.h"
#include "metadata/commands/membership_commands.h"
#include "metadata/state_snapshot.h"

namespace petal::leader_load {
namespace {

constexpr uint32_t kMaxV05DiskCount = 32768;

void ApplyOrAbort(GlobalState& state, pb::Command command) {
  command.set_term_id(1);
  if (command.has_admin())
    command.mutable_admin()->mutable_request()->set_idempotency_key(state.epoch);
  const pb::CommandResult result = ApplyCommand(state, command);
  if (result.has_error()) AbortWithMessage(result.error().message());
}

void RegisterNodes(GlobalState& state, const FleetShape& fleet) {
  pb::Command command;
  for (uint32_t index = 0; index < fleet.server_count; ++index) {
    *command.mutable_register_stores()->mutable_request() =
        fleet.BuildServerRegistration(index, kFirstBootId);
    command.mutable_register_stores()->set_view_key(std::string(32, 'k'));
    ApplyOrAbort(state, command);
  }
  for (uint32_t index = 0; index < fleet.gateway_count; ++index) {
    *command.mutable_register_gateway() =
        EmulatedGateway::BuildRegistration(EmulatedFleet::GetGatewayName(index));
    ApplyOrAbort(state, command);
  }
}

void AddDisk(GlobalState& state, const DiskShape& disks, const std::string& gateway) {
  const std::string name = fmt::format("disk-{}", state.disks.size());
  const DiskPlacement ring =
      PlaceDisk(state.placement, state.last_disk_id + 1, kDefaultSlotCount, disks.copy_count)
          .value();
  pb::Command command;
  pb::Command::Admin& admin = *command.mutable_admin();
  admin.set_copy_count(EncodeCopyCount(disks.copy_count));
  admin.set_ring_template(ring.ring_template);
  admin.mutable_new_template_servers()->Add(ring.new_template_servers.begin(),
                                            ring.new_template_servers.end());
  admin.mutable_slots()->Add(ring.slots.begin(), ring.slots.end());
  pb::AdminRequest& request = *admin.mutable_request();
  request.mutable_create_disk()->set_name(name);
  request.mutable_create_disk()->set_size_bytes(200 * kGiB);
  ApplyOrAbort(state, command);
  for (uint32_t number = 0; number < disks.snapshots_per_disk; ++number) {
    request.mutable_create_snapshot()->set_disk(name);
    request.mutable_create_snapshot()->set_snapshot(fmt::format("daily-{}", number));
    ApplyOrAbort(state, command);
  }
  admin.set_attachment_id(state.epoch);
  request.mutable_attach_disk()->set_name(name);
  request.mutable_attach_disk()->set_gateway(gateway);
  ApplyOrAbort(state, command);
}

// Gives each segment the config that follows its handover and the end of its moves.
void SettleSegments(GlobalState& state) {
  for (const auto& [id, disk] : state.disks) {
    for (uint32_t index = 0; index < disk.segments.size(); ++index) {
      SegmentConfig config{.generation = disk.record.generation(),
                           .has_owner = true,
                           .copy_count = disk.GetCopyCount()};
      for (const StoreId home : state.GetHomes({id, index})) {
        config.replicas.push_back(
            {home, ReplicaState::kCurrent, state.store_boots.at(home).incarnation});
      }
      state.ActivateSegment({id, index}, std::move(config));
    }
  }
}

}  // namespace

std::string BuildInitialState(const FleetShape& fleet, const DiskShape& disks) {
  GlobalState state;
  // The lowest level that suffices, so that release 0.5.0 can read the state too.
  state.feature_level = disks.copy_count == kMinCopyCount && disks.disk_count < kMaxV05DiskCount
                            ? kFeatureLevelV05
                            : kFeatureLevelV06;
  RegisterNodes(state, fleet);
  for (uint32_t index = 0; index < disks.disk_count; ++index) {
    AddDisk(state, disks, EmulatedFleet::GetGatewayName(index % fleet.gateway_count));
  }
  for (PlacementChange change; !(change = PlanRebalancing(state.placement)).IsEmpty();) {
    pb::Command command;
    *command.mutable_placement() = EncodePlacementChange(change);
    ApplyOrAbort(state, command);
  }
  SettleSegments(state);
  return SaveState(state);
}

}  // namespace petal::leader_load
