#pragma once

#include <span>
#include <vector>

#include "metadata/global_state.h"

// How much data a cluster admits, and how that amount is divided among its devices. All byte counts
// include all copies.
namespace petal {

struct DiskSize {
  double slot_bytes = 0;
  double total_bytes = 0;
  uint32_t copy_count = kMinCopyCount;
};

double SumDiskBytes(std::span<const DiskSize> disks);
// Returns the mean over the bytes of `disks`, or over the disks if they are empty.
double ComputeMeanCopyCount(std::span<const DiskSize> disks);

struct UsableCapacity {
  // From three servers up, it omits the largest one. An expelled server counts as that one until
  // it is removed, so a failure does not lower it. From five servers up, it also omits the second
  // largest, in proportion to the data with three copies.
  double usable_bytes = 0;
  // What would keep its copies if the largest server that is not expelled failed now. Equal to
  // `usable_bytes` with fewer than three such servers.
  double loss_tolerant_bytes = 0;
  // One copy of the usable bytes once every server is back. No server needs to hold more.
  double one_copy_bytes = 0;
  // False with fewer than three servers, or with all but one expelled. Then only the fill of each
  // device and `one_copy_bytes` limit the data.
  bool has_server_reserve = false;
  // The devices that provide `usable_bytes`.
  double device_count = 0;
  double mean_copy_count = kMinCopyCount;

  // A slot is never split, so each device can be left with almost one slot of free space. Returns
  // the usable bytes that remain.
  double SubtractSlotSlack(std::vector<DiskSize> disks) const;
};

// Omits draining servers, `excluded_server` and `excluded_stores`. Takes O(stores).
UsableCapacity ComputeUsableCapacity(const GlobalState& state, ServerId excluded_server = 0,
                                     const std::set<StoreId>& excluded_stores = {},
                                     double mean_copy_count = kMinCopyCount);

struct DeviceFill {
  double capacity_bytes = 0;
  double data_bytes = 0;
};

// Every device may fill to `base_fill`. A fuller one may still grow by `growth_fill`, at the
// expense of the emptier ones, so that an imbalance refuses no write while the cluster has space.
struct FillQuota {
  double base_fill = 0;
  double growth_fill = 0;

  double GetLimitBytes(DeviceFill device) const;
};

// Returns the quota with the highest base_fill up to `max_base_fill` under which the limits of
// `devices`, and the `other_bytes` that absent devices hold, add up to at most `usable_bytes`.
FillQuota DivideBudget(std::span<const DeviceFill> devices, double usable_bytes, double other_bytes,
                       double max_base_fill);

}  // namespace petal
