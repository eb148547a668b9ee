// The functions that mutate a PlacementInput and maintain its derived counts.

#include "base/check.h"
#include "metadata/placement.h"

namespace petal {
namespace {

template <typename Map>
void DecrementCount(Map& counts, typename Map::key_type key) {
  const auto entry = counts.find(key);
  PETAL_CHECK(entry != counts.end());
  if (--entry->second == 0) counts.erase(entry);
}

PlacementDisk& GetDisk(PlacementInput& input, DiskId disk) {
  const auto entry = input.disks.find(disk);
  PETAL_CHECK(entry != input.disks.end());
  return entry->second;
}

void AddSlotBytes(PlacementInput& input, StoreId store, int64_t byte_count) {
  input.store_slot_bytes[store] += byte_count;
  if (input.store_slot_bytes[store] == 0) input.store_slot_bytes.erase(store);
}

int64_t GetWholeSlotBytes(const PlacementDisk& disk) {
  return static_cast<int64_t>(disk.used_bytes / disk.slots.size() * 2);
}

}  // namespace

void SetPlacedDiskBytes(PlacementInput& input, DiskId disk, uint64_t used_bytes) {
  PlacementDisk& entry = GetDisk(input, disk);
  const int64_t old_slot_bytes = GetWholeSlotBytes(entry);
  entry.used_bytes = used_bytes;
  for (const StoreId store : entry.slots)
    AddSlotBytes(input, store, GetWholeSlotBytes(entry) - old_slot_bytes);
}

void AddPlacedDisk(PlacementInput& input, DiskId disk, const DiskPlacement& placement) {
  if (!placement.new_template_servers.empty()) {
    PETAL_CHECK(!input.template_disk_counts.contains(placement.ring_template));
    input.ring_templates[placement.ring_template] = placement.new_template_servers;
  }
  PETAL_CHECK(input.ring_templates.contains(placement.ring_template));
  PETAL_CHECK(!input.disks.contains(disk));
  input.disks[disk] = {.ring_template = placement.ring_template, .slots = placement.slots};
  ++input.template_disk_counts[placement.ring_template];
  for (const StoreId store : placement.slots) ++input.store_slot_counts[store];
}

void RemovePlacedDisk(PlacementInput& input, DiskId disk) {
  SetPlacedDiskBytes(input, disk, 0);
  const PlacementDisk& removed = GetDisk(input, disk);
  for (const StoreId store : removed.slots) DecrementCount(input.store_slot_counts, store);
  DecrementCount(input.template_disk_counts, removed.ring_template);
  if (!input.template_disk_counts.contains(removed.ring_template)) {
    input.ring_templates.erase(removed.ring_template);
  }
  input.disks.erase(disk);
}

void ApplyPlacementChange(PlacementInput& input, const PlacementChange& change) {
  for (const auto& [id, servers] : change.ring_templates) input.ring_templates[id] = servers;
  for (const auto& [disk, id] : change.disk_templates) {
    TemplateId& ring_template = GetDisk(input, disk).ring_template;
    DecrementCount(input.template_disk_counts, ring_template);
    ring_template = id;
    ++input.template_disk_counts[id];
  }
  for (const PlacementChange::SlotMove& move : change.slot_moves) {
    std::vector<StoreId>& slots = GetDisk(input, move.disk).slots;
    PETAL_CHECK(move.slot < slots.size());
    DecrementCount(input.store_slot_counts, slots[move.slot]);
    const int64_t slot_bytes = GetWholeSlotBytes(GetDisk(input, move.disk));
    AddSlotBytes(input, slots[move.slot], -slot_bytes);
    AddSlotBytes(input, move.store, slot_bytes);
    slots[move.slot] = move.store;
    ++input.store_slot_counts[move.store];
  }
  std::erase_if(input.ring_templates, [&](const auto& entry) {
    return !input.template_disk_counts.contains(entry.first);
  });
}

}  // namespace petal
