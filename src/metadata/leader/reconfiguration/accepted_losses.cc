#include "metadata/leader/reconfiguration/accepted_losses.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace petal {
namespace {

constexpr Duration kMinOutageTime = 5s;
// Spans the time between two polls, and between two attempts of the client.
constexpr Duration kRenewalTimeout = 250ms;
constexpr Duration kStallTimeout = 15s;

}  // namespace

void AcceptedLosses::AddCommand(DiskId disk, uint64_t idempotency_key,
                                std::set<uint32_t> segment_indexes,
                                std::set<std::string> given_up_servers) {
  std::erase_if(commands_,
                [&](const auto& entry) { return !context_.state.disks.contains(entry.first); });
  commands_[disk] = {idempotency_key, std::move(segment_indexes), std::move(given_up_servers),
                     context_.GetTime(), context_.state.epoch};
}

bool AcceptedLosses::HasCommand(DiskId disk, uint64_t idempotency_key) const {
  const auto command = commands_.find(disk);
  return command != commands_.end() && command->second.idempotency_key == idempotency_key;
}

Status AcceptedLosses::CheckOutageTimes(DiskId disk) const {
  const Command& command = commands_.at(disk);
  for (const uint32_t index : command.segment_indexes) {
    for (const ReplicaEntry& entry : context_.state.FindSegment({disk, index})->config.replicas) {
      if (IsDownSinceStart(command, entry.store) &&
          context_.GetTime() - monitor_.GetExclusions(entry.store).change_time < kMinOutageTime) {
        return absl::UnavailableError(
            fmt::format("{} has been down for less than {:g} s and may return; nothing was changed",
                        context_.state.GetServerOf(entry.store).name(), ToSeconds(kMinOutageTime)));
      }
    }
  }
  return absl::OkStatus();
}

bool AcceptedLosses::RenewCommand(DiskId disk, bool is_remirroring) {
  const Time now = context_.GetTime();
  Command& command = commands_.at(disk);
  if (command.expiry_time == Time::min() || is_remirroring || catching_up_disks_.contains(disk)) {
    // An attempt before the slots have moved, and one after, may each wait for a lease.
    command.stall_time = now + kStallTimeout + 2 * context_.node.GetTiming().read_lease;
  }
  return std::exchange(command.expiry_time, now + kRenewalTimeout) <= now;
}

void AcceptedLosses::FailCommand(DiskId disk, const std::string& message) {
  const auto command = commands_.find(disk);
  if (command != commands_.end()) command->second.failure = absl::FailedPreconditionError(message);
}

void AcceptedLosses::RefuseSegment(SegmentId id, const std::string& message) {
  const auto command = commands_.find(id.disk);
  if (command == commands_.end() || command->second.segment_indexes.erase(id.index) == 0) return;
  command->second.refusal.Update(absl::FailedPreconditionError(message));
}

Status AcceptedLosses::CheckRefusals(DiskId disk) const {
  const Command& command = commands_.at(disk);
  const DiskState& state = context_.state.disks.at(disk);
  const bool has_finished = std::ranges::all_of(command.segment_indexes, [&](uint32_t index) {
    return state.segments[index].config.generation == state.record.generation();
  });
  return has_finished ? command.refusal : absl::OkStatus();
}

bool AcceptedLosses::IsStalled(DiskId disk) const {
  return context_.GetTime() > commands_.at(disk).stall_time;
}

const AcceptedLosses::Command* AcceptedLosses::FindCommand(SegmentId id) const {
  const auto entry = commands_.find(id.disk);
  if (entry == commands_.end()) return nullptr;
  const Command& command = entry->second;
  const DiskState* disk = context_.state.FindDisk(id.disk);
  const bool is_in_effect = context_.GetTime() < command.expiry_time && command.failure.ok() &&
                            command.segment_indexes.contains(id.index) && disk != nullptr &&
                            disk->ListGateways().empty();
  return is_in_effect ? &command : nullptr;
}

bool AcceptedLosses::IsDownSinceStart(const Command& command, StoreId store) const {
  // A store that has registered again counts as down until its first heartbeat.
  return monitor_.IsDown(store) &&
         monitor_.GetExclusions(store).change_time <= command.start_time &&
         context_.state.store_boots.at(store).incarnation <= command.start_epoch;
}

bool AcceptedLosses::IsReplicaGivenUp(SegmentId id, StoreId store) const {
  const Command* command = FindCommand(id);
  return command != nullptr && IsDownSinceStart(*command, store);
}

bool AcceptedLosses::MayOmitRunningReplica(SegmentId id, StoreId store) const {
  const Command* command = FindCommand(id);
  return command != nullptr && context_.state.stores.contains(store) &&
         command->given_up_servers.contains(context_.state.GetServerOf(store).name());
}

bool AcceptedLosses::CoversSegment(SegmentId id) const {
  const Command* command = FindCommand(id);
  const auto is_covered = [&](const ReplicaEntry& entry) {
    return !monitor_.IsDown(entry.store) || IsDownSinceStart(*command, entry.store);
  };
  return command != nullptr &&
         std::ranges::all_of(context_.state.FindSegment(id)->config.replicas, is_covered);
}

}  // namespace petal
