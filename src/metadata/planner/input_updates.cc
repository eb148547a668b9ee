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

void RemoveFromTemplate(PlacementInput& input, TemplateId id, DiskId disk) {
  absl::btree_set<DiskId>& disks = input.template_disks.at(id);
  disks.erase(disk);
  if (disks.empty()) input.template_disks.erase(id);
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

// Adds the bytes of `disk` to its devices, or with a `sign` of -1 subtracts them.
void AddDiskBytes(PlacementInput& input, const PlacementDisk& disk, int64_t sign) {
  const int64_t segment_bytes = sign * static_cast<int64_t>(disk.used_bytes / disk.slots.size());
  for (uint32_t slot = 0; slot < disk.slots.size() && segment_bytes != 0; ++slot) {
    AddSlotBytes(input, disk.slots[slot], segment_bytes * disk.third_homes.CountSlotSegments(slot));
  }
}

ThirdHomes FindThirdHomes(const PlacementInput& input, const PlacementDisk& disk) {
  if (disk.copy_count == kMinCopyCount) return {};
  std::vector<SlotLocation> locations;
  locations.reserve(disk.slots.size());
  for (const StoreId store : disk.slots) {
    const ServerId server = input.stores.at(store).server;
    locations.push_back({server, input.server_racks.at(server)});
  }
  return {static_cast<uint32_t>(locations.size()), [&](uint32_t slot) { return locations[slot]; }};
}

void EditDisk(PlacementInput& input, DiskId id, absl::FunctionRef<void(PlacementDisk&)> edit) {
  PlacementDisk& disk = GetDisk(input, id);
  AddDiskBytes(input, disk, -1);
  edit(disk);
  AddDiskBytes(input, disk, 1);
}

}  // namespace

HomeSlots PlacementDisk::GetHomeSlots(uint32_t segment) const {
  const auto slot_count = static_cast<uint32_t>(slots.size());
  HomeSlots home_slots = {segment, (segment + 1) % slot_count};
  if (const uint32_t offset = third_homes.GetOffset(segment); offset != 0) {
    home_slots.push_back((segment + offset) % slot_count);
  }
  return home_slots;
}

Homes PlacementDisk::GetHomes(uint32_t segment) const {
  Homes homes;
  for (const uint32_t slot : GetHomeSlots(segment)) homes.push_back(slots[slot]);
  return homes;
}

PlacementDisk BuildPlacedDisk(const PlacementInput& input, const DiskPlacement& placement) {
  PlacementDisk disk = {.ring_template = placement.ring_template,
                        .copy_count = placement.copy_count,
                        .slots = placement.slots};
  disk.third_homes = FindThirdHomes(input, disk);
  return disk;
}

void SetPlacedDiskBytes(PlacementInput& input, DiskId disk, uint64_t used_bytes) {
  EditDisk(input, disk, [&](PlacementDisk& entry) { entry.used_bytes = used_bytes; });
}

void SetPlacedCopyCount(PlacementInput& input, DiskId disk, uint32_t copy_count) {
  EditDisk(input, disk, [&](PlacementDisk& entry) {
    entry.copy_count = copy_count;
    entry.third_homes = FindThirdHomes(input, entry);
  });
}

void MoveServerToRack(PlacementInput& input, ServerId server, uint32_t rack) {
  input.server_racks[server] = rack;
  for (const auto& [id, disk] : input.disks) {
    if (disk.copy_count > kMinCopyCount) SetPlacedCopyCount(input, id, disk.copy_count);
  }
}

void AddPlacedDisk(PlacementInput& input, DiskId disk, const DiskPlacement& placement) {
  if (!placement.new_template_servers.empty()) {
    PETAL_CHECK(!input.template_disks.contains(placement.ring_template));
    input.ring_templates[placement.ring_template] = placement.new_template_servers;
  }
  PETAL_CHECK(input.ring_templates.contains(placement.ring_template));
  PETAL_CHECK(!input.disks.contains(disk));
  input.disks[disk] = BuildPlacedDisk(input, placement);
  input.template_disks[placement.ring_template].insert(disk);
  for (const StoreId store : placement.slots) ++input.store_slot_counts[store];
}

void RemovePlacedDisk(PlacementInput& input, DiskId disk) {
  SetPlacedDiskBytes(input, disk, 0);
  const PlacementDisk& removed = GetDisk(input, disk);
  for (const StoreId store : removed.slots) DecrementCount(input.store_slot_counts, store);
  RemoveFromTemplate(input, removed.ring_template, disk);
  if (!input.template_disks.contains(removed.ring_template)) {
    input.ring_templates.erase(removed.ring_template);
  }
  input.disks.erase(disk);
}

void ApplyPlacementChange(PlacementInput& input, const PlacementChange& change) {
  for (const auto& [id, servers] : change.ring_templates) input.ring_templates[id] = servers;
  for (const auto& [disk, id] : change.disk_templates) {
    TemplateId& ring_template = GetDisk(input, disk).ring_template;
    RemoveFromTemplate(input, ring_template, disk);
    ring_template = id;
    input.template_disks[id].insert(disk);
  }
  for (auto move = change.slot_moves.begin(); move != change.slot_moves.end();) {
    const DiskId id = move->disk;
    EditDisk(input, id, [&](PlacementDisk& disk) {
      for (; move != change.slot_moves.end() && move->disk == id; ++move) {
        PETAL_CHECK(move->slot < disk.slots.size());
        DecrementCount(input.store_slot_counts, std::exchange(disk.slots[move->slot], move->store));
        ++input.store_slot_counts[move->store];
      }
      disk.third_homes = FindThirdHomes(input, disk);
    });
  }
  std::erase_if(input.ring_templates,
                [&](const auto& entry) { return !input.template_disks.contains(entry.first); });
}

}  // namespace petal
