#include "metadata/leader/membership/replica_admission.h"

#include <fmt/format.h>

#include <optional>

#include "base/coverage.h"
#include "base/units.h"
#include "protocol/replica_size.h"

namespace petal {
namespace {

// The mean over the slots of a disk.
uint64_t GetSlotSize(uint64_t snapshot_count, uint32_t copy_count) {
  return copy_count * GetEmptyReplicaSize(snapshot_count);
}

// About a quarter of the log's ring on a small device. No cluster has enough slots to reach it on a
// device above 300 GB.
uint64_t GetSizeLimit(const GlobalState& state, StoreId store) {
  return 256 * kKiB + state.stores.at(store).record.capacity_bytes() / 64;
}

// Returns a store that would exceed its limit if each of `slots` took `added_size` more bytes.
std::optional<StoreId> FindExhaustedStore(const GlobalState& state, const PlacementInput& placement,
                                          const std::vector<StoreId>& slots, uint64_t added_size) {
  std::map<StoreId, uint64_t> sizes;
  for (const StoreId store : slots) sizes[store] += added_size;
  bool may_exceed_limit = false;
  for (auto& [store, size] : sizes) {
    const auto entry = placement.store_slot_counts.find(store);
    const uint64_t slot_count = entry == placement.store_slot_counts.end() ? 0 : entry->second;
    may_exceed_limit |= size + slot_count * GetSlotSize(kMaxSnapshotCount, kMaxCopyCount) >
                        GetSizeLimit(state, store);
    size += slot_count * GetSlotSize(0, kMinCopyCount);
  }
  if (!may_exceed_limit) return std::nullopt;
  for (const auto& [id, disk] : state.disks) {
    const uint64_t excess_size = GetSlotSize(disk.record.snapshots_size(), disk.GetCopyCount()) -
                                 GetSlotSize(0, kMinCopyCount);
    if (excess_size == 0) continue;
    for (const StoreId store : state.placement.disks.at(id).slots) {
      if (const auto entry = sizes.find(store); entry != sizes.end()) entry->second += excess_size;
    }
  }
  for (const auto& [store, size] : sizes) {
    if (size > GetSizeLimit(state, store)) return store;
  }
  return std::nullopt;
}

std::string DescribeStore(const GlobalState& state, StoreId store) {
  return fmt::format("device {} of {}", state.stores.at(store).record.label(),
                     state.GetServerOf(store).name());
}

}  // namespace

Status AdmitDiskReplicas(const GlobalState& state, const PlacementInput& placement,
                         const DiskPlacement& ring) {
  const std::optional<StoreId> store =
      FindExhaustedStore(state, placement, ring.slots, GetSlotSize(0, ring.copy_count));
  if (!store.has_value()) return absl::OkStatus();
  MarkCovered("metadata.disk_lacks_metadata_space");
  return absl::ResourceExhaustedError(fmt::format(
      "{} has no metadata space for a disk of {} slots; use fewer --slots, delete disks "
      "or snapshots, or add servers",
      DescribeStore(state, *store), ring.slots.size()));
}

Status AdmitSnapshot(const GlobalState& state, const DiskState& disk) {
  const std::vector<StoreId>& slots = state.placement.disks.at(disk.record.id()).slots;
  const std::optional<StoreId> store =
      FindExhaustedStore(state, state.placement, slots,
                         GetSlotSize(1, disk.GetCopyCount()) - GetSlotSize(0, disk.GetCopyCount()));
  if (!store.has_value()) return absl::OkStatus();
  MarkCovered("metadata.snapshot_lacks_metadata_space");
  return absl::ResourceExhaustedError(fmt::format(
      "{} has no metadata space for another snapshot; delete snapshots or disks, or add servers",
      DescribeStore(state, *store)));
}

Status AdmitThirdReplicas(const GlobalState& state, const DiskState& disk) {
  const std::optional<StoreId> store =
      FindExhaustedStore(state, state.placement, state.placement.disks.at(disk.record.id()).slots,
                         GetSlotSize(disk.record.snapshots_size(), 1));
  if (!store.has_value()) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "{} has no metadata space for a third copy; delete snapshots or disks, or add servers",
      DescribeStore(state, *store)));
}

}  // namespace petal
