#include "metadata/leader/capacity/slot_count_policy.h"

#include <algorithm>

#include "metadata/commands/disk_commands.h"
#include "metadata/usable_capacity.h"

namespace petal {
namespace {

// Disks are thin, so thousands can each be large enough to fill the cluster. Only the first get
// more slots, up to this many for each device beyond the default ones.
constexpr uint64_t kMaxExtraSlotsPerStore = 64;

}  // namespace

uint32_t ChooseSlotCountForCluster(const GlobalState& state, const PlacementInput& placement,
                                   const pb::AdminRequest::CreateDisk& request,
                                   uint32_t copy_count) {
  uint32_t slot_count = ChooseSlotCount(request);
  if (request.slot_count() != 0) return slot_count;
  UsableCapacity capacity = ComputeUsableCapacity(state, 0, {}, copy_count);
  // Two servers need no slack for a failure, but their devices must fill evenly.
  if (!capacity.has_server_reserve)
    capacity.device_count = static_cast<double>(state.stores.size());
  const double disk_bytes =
      std::min(copy_count * static_cast<double>(request.size_bytes()), capacity.usable_bytes);
  // As if disks like it filled the cluster.
  const auto lowers_capacity = [&] {
    const DiskSize size{disk_bytes / slot_count, capacity.usable_bytes, copy_count};
    return capacity.SubtractSlotSlack({size}) < capacity.usable_bytes;
  };
  uint64_t used_count = 0;
  for (const auto& [store, count] : placement.store_slot_counts) used_count += count;
  const uint64_t max_count =
      kDefaultSlotCount * placement.disks.size() + kMaxExtraSlotsPerStore * state.stores.size();
  while (slot_count < kMaxSlotCount && used_count + uint64_t{2} * slot_count <= max_count &&
         lowers_capacity()) {
    slot_count *= 2;
  }
  return slot_count;
}

}  // namespace petal
