#include "metadata/leader/admin/disk_recoverer.h"

#include <fmt/format.h>

#include <algorithm>

#include "metadata/commands/clone_commands.h"
#include "metadata/leader/admin/former_owners.h"

namespace petal {

bool DiskRecoverer::NeedsRecovery(SegmentId id) const {
  if (reporter_.GetSegmentHealth(id) == Health::kUnavailable) return true;
  // Its health stays `degraded` until it is re-mirrored.
  const auto damage = context_.damage.FindDamage(id);
  const auto is_awaited = [&](const ReplicaEntry& entry) {
    return !entry.IsInWriteSet() && monitor_.IsDown(entry.store);
  };
  return damage && !damage->is_lost &&
         std::ranges::any_of(context_.state.FindSegment(id)->config.replicas, is_awaited);
}

std::set<uint32_t> DiskRecoverer::ListSegmentsToRecover(const DiskState& disk) const {
  std::set<uint32_t> indexes;
  for (uint32_t index = 0; index < disk.segments.size(); ++index) {
    if (NeedsRecovery({disk.record.id(), index})) indexes.insert(index);
  }
  return indexes;
}

bool DiskRecoverer::GivesUpConflicts(const DiskState& disk, uint64_t idempotency_key) const {
  const GlobalState& state = context_.state;
  const auto is_of_disk = [&](const AbsentReplicas::Key& key) {
    return key.second.disk == disk.record.id() && state.HasConflict(key.first, key.second);
  };
  return std::ranges::any_of(state.absent_replicas.GetConflicts(), is_of_disk) &&
         !state.HasSeenKey(idempotency_key) &&
         !losses_.HasCommand(disk.record.id(), idempotency_key) &&
         monitor_.CheckKnowsAllStores().ok() && ListSegmentsToRecover(disk).empty();
}

Status DiskRecoverer::AdmitCommand(const DiskState& disk, uint64_t idempotency_key,
                                   const std::set<std::string>& given_up_servers,
                                   bool is_gateway_stopped, bool includes_clones) {
  if (context_.state.HasSeenKey(idempotency_key)) return absl::OkStatus();
  PETAL_RETURN_IF_ERROR(monitor_.CheckKnowsAllStores());
  for (const std::string& server : given_up_servers)
    PETAL_RETURN_IF_ERROR(GetServer(context_.state, server).status());
  const DiskId id = disk.record.id();
  const std::set<uint32_t> indexes = ListSegmentsToRecover(disk);
  if (indexes.empty() && !HasLostParent(context_.state, disk)) {
    return absl::FailedPreconditionError(fmt::format(
        "disk \"{}\" has a usable copy of every segment; nothing was changed{}", disk.record.name(),
        disk.record.has_parent() ? "; if one of its ancestors is unavailable, recover that disk"
                                 : ""));
  }
  PETAL_RETURN_IF_ERROR(CheckDescendantsDetached(context_.state, disk));
  if (!includes_clones) PETAL_RETURN_IF_ERROR(CheckRecoveryAffectsNoClone(context_.state, disk));
  if (const auto members = feature_gate_.ListOutdatedMembers(); !members.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("first upgrade or replace metadata server {}: as the leader, an earlier "
                    "release would give up "
                    "data even after this command has failed",
                    fmt::join(members, ", ")));
  }
  if (!losses_.HasCommand(id, idempotency_key)) {
    losses_.AddCommand(id, idempotency_key, indexes, given_up_servers);
  }
  if (!is_gateway_stopped) {
    PETAL_RETURN_IF_ERROR(CheckFormerOwnersStopped(context_.state, gateways_, disk, indexes));
  }
  return losses_.CheckOutageTimes(id);
}

Status DiskRecoverer::ContinueRecovery(const DiskState& disk, uint64_t idempotency_key) {
  if (disk.IsHandedOver() && ListSegmentsToRecover(disk).empty()) return absl::OkStatus();
  const DiskId id = disk.record.id();
  PETAL_RETURN_IF_ERROR(CheckDescendantsDetached(context_.state, disk));
  if (!losses_.HasCommand(id, idempotency_key) ||
      disk.record.generation() != disk.record.recovery_generation()) {
    return absl::FailedPreconditionError(
        "a change of leader or another command has interrupted the recovery; check `petal status`, "
        "and run this command again");
  }
  PETAL_RETURN_IF_ERROR(losses_.GetFailure(id));
  PETAL_RETURN_IF_ERROR(losses_.CheckRefusals(id));
  if (losses_.RenewCommand(id, IsRemirroring(disk))) reconciler_.MarkDisk(id);
  if (!losses_.IsStalled(id)) return absl::UnavailableError(DescribeWait(disk));
  losses_.FailCommand(id, DescribeWait(disk));
  return losses_.GetFailure(id);
}

bool DiskRecoverer::IsRemirroring(const DiskState& disk) const {
  if (reports_.GetRepairBytesPerSecond() == 0) return false;
  const auto is_copying = [&](const ReplicaEntry& entry) {
    return entry.state == ReplicaState::kSyncing && monitor_.IsUp(entry.store);
  };
  return std::ranges::any_of(ListSegmentsToRecover(disk), [&](uint32_t index) {
    return losses_.CoversSegment({disk.record.id(), index}) &&
           std::ranges::any_of(disk.segments[index].config.replicas, is_copying);
  });
}

std::string DiskRecoverer::DescribeWait(const DiskState& disk) const {
  for (const uint32_t index : ListSegmentsToRecover(disk)) {
    const SegmentId id{disk.record.id(), index};
    if (!losses_.CoversSegment(id)) {
      if (context_.damage.FindDamage(id)) {
        return fmt::format(
            "segment {} has damaged blocks that have waited for a server only since this command "
            "started; start that server, or run the command again to give them up too",
            index);
      }
      return fmt::format(
          "segment {} waits for a server that failed after this command started; start it, or run "
          "the command again to give it up too",
          index);
    }
    const auto is_down = [&](StoreId home) { return monitor_.IsDown(home); };
    if (std::ranges::all_of(context_.state.GetHomes(id), is_down)) {
      return "a segment has no server to continue on; add a server or cancel a drain, and run this "
             "command again";
    }
    if (reporter_.GetSegmentHealth(id) != Health::kUnavailable) {
      return fmt::format(
          "the damaged blocks of segment {} are given up only once it is re-mirrored; add a server "
          "if none can take it, and run this command again",
          index);
    }
  }
  return "the recovery has not finished; check `petal status`, and run this command again";
}

// A segment whose two ring slots are both down can continue only after they have moved, and a
// replica that may hold a damaged block's last copy is dropped only after its slot has. Their
// servers' other down devices are expelled too, or the slots might move there as a last resort.
Task<Status> DiskRecoverer::ExpelLostHomes(std::string disk_name) {
  const GlobalState& state = context_.state;
  const Semaphore::Permit lock = co_await membership_.GetPlacementLock().Acquire();
  PETAL_CO_ASSIGN_OR_RETURN(const DiskState* disk, GetDisk(state, disk_name));
  std::set<StoreId> stores;
  for (uint32_t index = 0; index < disk->segments.size(); ++index) {
    const SegmentId id{disk->record.id(), index};
    const Homes homes = state.GetHomes(id);
    const auto is_given_up = [&](StoreId home) { return losses_.IsReplicaGivenUp(id, home); };
    if (!std::ranges::all_of(homes, is_given_up) && !context_.damage.FindDamage(id)) continue;
    for (const StoreId home : homes) {
      if (!is_given_up(home)) continue;
      for (const StoreId store : state.server_stores.at(state.stores.at(home).record.server())) {
        if (monitor_.IsDown(store) && !state.stores.at(store).record.is_expelled()) {
          stores.insert(store);
        }
      }
    }
  }
  if (stores.empty()) co_return absl::OkStatus();
  const std::vector<StoreId> store_list(stores.begin(), stores.end());
  std::string event = fmt::format("expelled {} devices to recover {}", stores.size(), disk_name);
  co_return co_await membership_.SetExpelled(store_list, true, std::move(event));
}

}  // namespace petal
