#include "unit/metadata/planner_cluster.h"

#include <algorithm>
#include <ctime>

#include "base/check.h"

namespace petal {
namespace {

template <typename Map>
uint32_t GetUnusedId(const Map& entries) {
  auto id = static_cast<uint32_t>(entries.size() + 1);
  for (auto entry = entries.lower_bound(id); entry != entries.end(); ++entry) id = entry->first + 1;
  return id;
}

template <typename Function>
auto MeasureCall(PlannerCluster::Timing& timing, Function function) {
  const std::clock_t start = std::clock();
  auto result = function();
  const Duration elapsed = (std::clock() - start) * Duration(1s) / CLOCKS_PER_SEC;
  timing.longest = std::max(timing.longest, elapsed);
  timing.total += elapsed;
  ++timing.call_count;
  return result;
}

}  // namespace

void PlannerCluster::AddServers(const Shape& shape) {
  for (uint32_t i = 0; i < shape.server_count; ++i) {
    AddServer(shape.rack_count == kNoRacks ? kNoRacks : i % shape.rack_count + 1,
              shape.device_count, shape.device_bytes);
  }
}

ServerId PlannerCluster::AddServer(uint32_t rack, uint32_t device_count, uint64_t device_bytes) {
  constexpr uint32_t kFirstPrivateRack = 1'000'000;
  const ServerId server = GetUnusedId(input.server_racks);
  input.server_racks[server] = rack == kNoRacks ? kFirstPrivateRack + server : rack;
  for (uint32_t i = 0; i < device_count; ++i) AddDevice(server, device_bytes);
  return server;
}

StoreId PlannerCluster::AddDevice(ServerId server, uint64_t device_bytes) {
  const StoreId store = GetUnusedId(input.stores);
  input.stores[store] = {.server = server, .capacity_bytes = device_bytes};
  return store;
}

std::vector<StoreId> PlannerCluster::ListDevices(ServerId server) const {
  std::vector<StoreId> devices;
  for (const auto& [id, store] : input.stores) {
    if (store.server == server) devices.push_back(id);
  }
  return devices;
}

void PlannerCluster::MarkLeaving(ServerId server) {
  for (const StoreId store : ListDevices(server)) input.stores[store].is_leaving = true;
}

void PlannerCluster::MarkDown(ServerId server) {
  for (const StoreId store : ListDevices(server)) input.stores[store].is_up = false;
}

DiskId PlannerCluster::CreateDisk(uint64_t used_bytes, uint32_t slot_count) {
  const DiskId disk = GetUnusedId(input.disks);
  const StatusOr<DiskPlacement> placement = MeasureCall(
      placement_timing, [&] { return PlaceDisk(input, disk, slot_count, default_copy_count); });
  PETAL_CHECK(placement.ok());
  AddPlacedDisk(input, disk, *placement);
  SetDiskBytes(disk, used_bytes);
  return disk;
}

void PlannerCluster::CreateDisks(int disk_count, uint64_t used_bytes, uint32_t slot_count) {
  for (int i = 0; i < disk_count; ++i) CreateDisk(used_bytes, slot_count);
}

void PlannerCluster::AddUsedBytes(DiskId disk, int sign) {
  const PlacementDisk& entry = input.disks.at(disk);
  for (uint32_t segment = 0; segment < entry.slots.size(); ++segment) {
    for (const StoreId home : entry.GetHomes(segment)) {
      input.stores[home].used_bytes += sign * GetSegmentBytes(entry);
    }
  }
}

void PlannerCluster::SetDiskBytes(DiskId disk, uint64_t used_bytes) {
  AddUsedBytes(disk, -1);
  SetPlacedDiskBytes(input, disk, used_bytes);
  AddUsedBytes(disk, 1);
}

void PlannerCluster::SetCopyCount(DiskId disk, uint32_t copy_count) {
  AddUsedBytes(disk, -1);
  SetPlacedCopyCount(input, disk, copy_count);
  AddUsedBytes(disk, 1);
}

PlacementChange PlannerCluster::Evacuate() {
  PlacementChange change = MeasureCall(evacuation_timing, [&] { return PlanEvacuation(input); });
  Apply(change);
  return change;
}

PlacementChange PlannerCluster::RebalanceOnce() {
  FinishCopiesUntil(++step_);
  PlacementChange change = MeasureCall(rebalancing_timing, [&] { return PlanRebalancing(input); });
  Apply(change);
  return change;
}

bool PlannerCluster::Rebalance() {
  constexpr int kMaxStepCount = 2000;
  for (int i = 0; i < kMaxStepCount; ++i) {
    if (RebalanceOnce().IsEmpty() && copies_.empty()) return true;
  }
  return false;
}

void PlannerCluster::FinishCopies() { FinishCopiesUntil(step_ + kCopyStepCount); }

void PlannerCluster::StartCopies(const PlacementDisk& old_disk, const PlacementDisk& disk) {
  for (uint32_t segment = 0; segment < disk.slots.size(); ++segment) {
    const auto subtract_homes = [&](const PlacementDisk& left, const PlacementDisk& right) {
      Homes homes;
      for (const StoreId home : left.GetHomes(segment)) {
        if (std::ranges::count(right.GetHomes(segment), home) == 0) homes.push_back(home);
      }
      homes.resize(kMaxCopyCount);
      return homes;
    };
    const Homes sources = subtract_homes(old_disk, disk);
    const Homes targets = subtract_homes(disk, old_disk);
    for (size_t i = 0; i < kMaxCopyCount; ++i) {
      if (targets[i] == 0) {
        if (sources[i] != 0) input.stores[sources[i]].used_bytes -= GetSegmentBytes(disk);
        continue;
      }
      copies_.push_back({sources[i], targets[i], GetSegmentBytes(disk), step_ + kCopyStepCount});
      if (sources[i] != 0) ++input.active_copy_counts[sources[i]];
      ++input.active_copy_counts[targets[i]];
      moved_bytes += GetSegmentBytes(disk);
    }
  }
}

void PlannerCluster::Apply(const PlacementChange& change) {
  std::map<DiskId, PlacementDisk> old_disks;
  for (const PlacementChange::SlotMove& move : change.slot_moves) {
    old_disks.try_emplace(move.disk, input.disks.at(move.disk));
  }
  moved_slot_count += change.slot_moves.size();
  ApplyPlacementChange(input, change);
  for (const auto& [id, old_disk] : old_disks) StartCopies(old_disk, input.disks.at(id));
}

void PlannerCluster::FinishCopiesUntil(int step) {
  for (; !copies_.empty() && copies_.front().end_step <= step; copies_.pop_front()) {
    const Copy& copy = copies_.front();
    for (const auto& [store, sign] : {std::pair(copy.source, -1), std::pair(copy.target, 1)}) {
      if (store == 0) continue;
      input.stores[store].used_bytes += sign * copy.bytes;
      if (--input.active_copy_counts[store] == 0) input.active_copy_counts.erase(store);
    }
  }
}

}  // namespace petal
