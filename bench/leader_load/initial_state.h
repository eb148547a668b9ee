#pragma once

#include <string>

#include "emulated_fleet.h"

namespace petal::leader_load {

struct DiskShape {
  uint32_t disk_count = 30000;
  uint32_t snapshots_per_disk = 7;
  uint32_t copy_count = kMinCopyCount;
};

// Returns a snapshot of the global state in which the first process of each node of `fleet` is
// registered, and "disk-0" and its successors are balanced and attached. That takes a fraction of
// the time that the same commands need on a running cluster.
std::string BuildInitialState(const FleetShape& fleet, const DiskShape& disks);

}  // namespace petal::leader_load
