#pragma once

#include <cstdint>
#include <map>

#include "metadata/placement.h"

namespace petal {

// Properties of a placement, computed from the disks' slots without any of the planner's code.
struct PlacementMetrics {
  struct Usage {
    uint64_t capacity_bytes = 0;
    uint64_t bytes = 0;
    uint32_t slot_count = 0;
  };

  // Both omit leaving devices.
  std::map<ServerId, Usage> servers;
  std::map<StoreId, Usage> stores;
  Usage total;
  // The bytes that each server mirrors on each of its neighbors.
  std::map<ServerId, std::map<ServerId, uint64_t>> shared_bytes;

  // The largest relative difference from the mean, per byte of capacity.
  double server_byte_deviation = 0;
  double server_slot_deviation = 0;
  double store_byte_deviation = 0;
  double max_store_fill = 0;
  size_t min_scatter_width = 0;
  size_t max_scatter_width = 0;
  double mean_scatter_width = 0;
  // Segments with both copies in one rack.
  uint32_t rack_conflict_count = 0;
  // Three-copy segments on fewer than three servers, and in fewer than three racks.
  uint32_t missing_server_count = 0;
  uint32_t missing_rack_count = 0;
  // The most segments in one slot.
  uint32_t max_slot_segment_count = 0;
  uint32_t leaving_slot_count = 0;
  // Segments with both copies on one server, and slots that contradict their template.
  uint32_t invalid_slot_count = 0;
};

PlacementMetrics MeasurePlacement(const PlacementInput& input);

}  // namespace petal
