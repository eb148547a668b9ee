#include "metadata/planner/repair_sources.h"

#include <algorithm>

namespace petal::planner {
namespace {

// A segment's homes seldom lie further from its first one.
constexpr uint32_t kHomeSpan = 5;

void AddSlotSources(ClusterModel& model, DiskSlot lost_slot) {
  const Disk& disk = model.disks[lost_slot.disk];
  const auto slot_count = static_cast<uint32_t>(disk.original->slots.size());
  const uint32_t copy_count = disk.original->copy_count;
  const double sent_load = disk.slot_load / copy_count / (copy_count - 1);
  for (uint32_t distance = 0; distance < std::min(kHomeSpan, slot_count); ++distance) {
    const HomeSlots homes =
        disk.original->GetHomeSlots((lost_slot.slot + slot_count - distance) % slot_count);
    if (std::ranges::count(homes, lost_slot.slot) == 0) continue;
    for (const uint32_t home : homes) {
      if (home != lost_slot.slot)
        model.AddRepairLoad(model.GetStore({lost_slot.disk, home}), sent_load);
    }
  }
}

}  // namespace

void AddSourceLoads(ClusterModel& model) {
  for (const Server& server : model.servers) {
    if (!server.has_leaving_store) continue;
    for (const Position position : server.positions) {
      for (const DiskIndex disk : model.rings[position.ring].disks) {
        if (model.IsLost({disk, position.slot})) AddSlotSources(model, {disk, position.slot});
      }
    }
  }
}

}  // namespace petal::planner
