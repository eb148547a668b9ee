#include "unit/metadata/planner_metrics.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "unit/metadata/planner_cluster.h"

namespace petal {
namespace {

using Usage = PlacementMetrics::Usage;

template <typename Amount>
double ComputeMaxDeviation(const std::map<uint32_t, Usage>& usages, const Usage& total,
                           Amount Usage::*amount) {
  if (total.*amount == 0) return 0;
  const auto get_density = [&](const Usage& usage) {
    return static_cast<double>(usage.*amount) / static_cast<double>(usage.capacity_bytes);
  };
  double deviation = 0;
  for (const auto& [id, usage] : usages) {
    deviation = std::max(deviation, std::abs(get_density(usage) / get_density(total) - 1));
  }
  return deviation;
}

void AddUsage(Usage& sum, const Usage& usage) {
  sum.capacity_bytes += usage.capacity_bytes;
  sum.bytes += usage.bytes;
  sum.slot_count += usage.slot_count;
}

// A device and its sums, in a table by StoreId.
struct StoreEntry {
  PlacementStore store;
  Usage usage;
};

void MeasureDisk(const PlacementInput& input, const PlacementDisk& disk,
                 std::vector<StoreEntry>& entries, PlacementMetrics& metrics) {
  const std::vector<ServerId>& ring = input.ring_templates.at(disk.ring_template);
  std::vector<uint32_t> segment_counts(disk.slots.size());
  for (uint32_t segment = 0; segment < disk.slots.size(); ++segment) {
    const HomeSlots homes = disk.GetHomeSlots(segment);
    for (const uint32_t slot : homes) ++segment_counts[slot];
    if (disk.copy_count == kMinCopyCount) continue;
    std::set<ServerId> servers;
    std::set<uint32_t> racks;
    for (const uint32_t slot : homes) {
      servers.insert(ring[slot]);
      racks.insert(input.server_racks.at(ring[slot]));
    }
    if (servers.size() < disk.copy_count) ++metrics.missing_server_count;
    if (racks.size() < disk.copy_count) ++metrics.missing_rack_count;
  }
  metrics.max_slot_segment_count =
      std::max(metrics.max_slot_segment_count, std::ranges::max(segment_counts));
  for (size_t slot = 0; slot < disk.slots.size(); ++slot) {
    auto& [store, usage] = entries.at(disk.slots[slot]);
    if (store.server != ring.at(slot) || store.server == ring[(slot + 1) % ring.size()]) {
      ++metrics.invalid_slot_count;
    }
    if (store.is_leaving) {
      ++metrics.leaving_slot_count;
    } else {
      AddUsage(usage, {.bytes = segment_counts[slot] * GetSegmentBytes(disk), .slot_count = 1});
    }
  }
}

void MeasureRings(const PlacementInput& input, PlacementMetrics& metrics) {
  std::map<TemplateId, Usage> segments;
  for (const auto& [id, disk] : input.disks) {
    AddUsage(segments[disk.ring_template], {.bytes = GetSegmentBytes(disk), .slot_count = 1});
  }
  for (const auto& [id, usage] : segments) {
    const std::vector<ServerId>& ring = input.ring_templates.at(id);
    ServerId previous = ring.back();
    for (const ServerId server : ring) {
      metrics.shared_bytes[server][previous] += usage.bytes;
      metrics.shared_bytes[previous][server] += usage.bytes;
      if (input.server_racks.at(server) == input.server_racks.at(previous)) {
        metrics.rack_conflict_count += usage.slot_count;
      }
      previous = server;
    }
  }
  metrics.min_scatter_width = metrics.shared_bytes.size();
  for (const auto& [server, neighbors] : metrics.shared_bytes) {
    metrics.min_scatter_width = std::min(metrics.min_scatter_width, neighbors.size());
    metrics.max_scatter_width = std::max(metrics.max_scatter_width, neighbors.size());
    metrics.mean_scatter_width +=
        static_cast<double>(neighbors.size()) / static_cast<double>(metrics.shared_bytes.size());
  }
}

}  // namespace

PlacementMetrics MeasurePlacement(const PlacementInput& input) {
  PlacementMetrics metrics;
  std::vector<StoreEntry> entries;
  for (const auto& [id, store] : input.stores) {
    entries.resize(id + 1);
    entries[id] = {.store = store, .usage = {.capacity_bytes = store.capacity_bytes}};
  }
  for (const auto& [id, disk] : input.disks) MeasureDisk(input, disk, entries, metrics);
  for (const auto& [id, store] : input.stores) {
    if (store.is_leaving) continue;
    const Usage& usage = metrics.stores[id] = entries[id].usage;
    AddUsage(metrics.servers[store.server], usage);
    AddUsage(metrics.total, usage);
    metrics.max_store_fill =
        std::max(metrics.max_store_fill,
                 static_cast<double>(usage.bytes) / static_cast<double>(usage.capacity_bytes));
  }
  metrics.server_byte_deviation =
      ComputeMaxDeviation(metrics.servers, metrics.total, &Usage::bytes);
  metrics.server_slot_deviation =
      ComputeMaxDeviation(metrics.servers, metrics.total, &Usage::slot_count);
  metrics.store_byte_deviation = ComputeMaxDeviation(metrics.stores, metrics.total, &Usage::bytes);
  MeasureRings(input, metrics);
  return metrics;
}

}  // namespace petal
