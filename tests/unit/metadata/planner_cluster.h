#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "base/units.h"
#include "metadata/placement.h"

namespace petal {

// Drives the planner as the metadata leader does, on a cluster that exists only as numbers. A copy
// takes kCopyStepCount rebalancing steps, during which its bytes are reported at the old device.
class PlannerCluster {
 public:
  static constexpr int kCopyStepCount = 2;
  // As a rack number, gives each server a rack of its own.
  static constexpr uint32_t kNoRacks = 0;

  struct Shape {
    uint32_t server_count = 0;
    uint32_t device_count = 1;
    // Servers are dealt to racks 1 to rack_count in turn.
    uint32_t rack_count = kNoRacks;
    uint64_t device_bytes = kTiB;
  };

  // The longest and the total CPU time of one planner function.
  struct Timing {
    Duration longest = {};
    Duration total = {};
    int call_count = 0;
  };

  PlannerCluster() = default;
  explicit PlannerCluster(const Shape& shape) { AddServers(shape); }

  void AddServers(const Shape& shape);
  ServerId AddServer(uint32_t rack, uint32_t device_count, uint64_t device_bytes = kTiB);
  StoreId AddDevice(ServerId server, uint64_t device_bytes = kTiB);
  std::vector<StoreId> ListDevices(ServerId server) const;
  void MarkLeaving(ServerId server);
  void MarkDown(ServerId server);

  // Aborts if the disk cannot be placed.
  DiskId CreateDisk(uint64_t used_bytes, uint32_t slot_count = kDefaultSlotCount);
  void CreateDisks(int disk_count, uint64_t used_bytes, uint32_t slot_count = kDefaultSlotCount);
  void SetDiskBytes(DiskId disk, uint64_t used_bytes);
  // The conversion takes no time.
  void SetCopyCount(DiskId disk, uint32_t copy_count);

  // Each plans once, applies the change and returns it.
  PlacementChange Evacuate();
  PlacementChange RebalanceOnce();
  // Rebalances until the change is empty and no copy is left. Returns false after 2,000 steps.
  [[nodiscard]] bool Rebalance();
  void FinishCopies();

  PlacementInput input;
  uint32_t default_copy_count = kMinCopyCount;
  uint64_t moved_bytes = 0;
  uint64_t moved_slot_count = 0;
  Timing placement_timing;
  Timing evacuation_timing;
  Timing rebalancing_timing;

 private:
  // Of one segment.
  struct Copy {
    // 0 if the segment gains a home.
    StoreId source = 0;
    StoreId target = 0;
    uint64_t bytes = 0;
    int end_step = 0;
  };

  void AddUsedBytes(DiskId disk, int sign);
  void StartCopies(const PlacementDisk& old_disk, const PlacementDisk& disk);
  void Apply(const PlacementChange& change);
  void FinishCopiesUntil(int step);

  std::deque<Copy> copies_;
  int step_ = 0;
};

inline uint64_t GetSegmentBytes(const PlacementDisk& disk) {
  return disk.used_bytes / disk.slots.size();
}

}  // namespace petal
