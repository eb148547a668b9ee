// The methods of ClusterModel that read a PlacementInput.

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "metadata/planner/cluster_model.h"

namespace petal::planner {
namespace {

constexpr uint32_t kNoIndex = std::numeric_limits<uint32_t>::max();

// In an emptier cluster the allowances of the slots make up the difference to this fill, so that
// slot counts decide until the bytes matter.
constexpr double kMinModeledFill = 0.10;
// The allowance in a fuller cluster, as a fraction of the mean bytes per slot.
constexpr double kMinAllowanceFraction = 0.02;

double ComputeAllowance(double capacity, double bytes, double slot_count) {
  return std::max({kMinModeledFill * capacity - bytes, kMinAllowanceFraction * bytes, 1.0}) /
         std::max(slot_count, 1.0);
}

// Returns a table with one kNoIndex for each identifier up to the highest key of `entries`.
template <typename Map>
std::vector<uint32_t> MakeIndexTable(const Map& entries) {
  size_t size = 0;
  for (const auto& entry : entries) size = size_t{entry.first} + 1;
  std::vector<uint32_t> table(size, kNoIndex);
  return table;
}

uint32_t GetIndex(const std::vector<uint32_t>& table, uint32_t id) {
  PETAL_CHECK(id < table.size() && table[id] != kNoIndex);
  return table[id];
}

}  // namespace

ClusterModel::ClusterModel(const PlacementInput& input)
    : are_sizes_changing(input.are_sizes_changing),
      input_(&input),
      store_indexes_(MakeIndexTable(input.stores)) {
  std::vector<ServerIndex> server_indexes = MakeIndexTable(input.server_racks);
  servers.reserve(input.server_racks.size());
  for (const auto& [id, rack] : input.server_racks) {
    server_indexes[id] = servers.size();
    servers.push_back({.id = id, .rack = rack});
  }

  stores.reserve(input.stores.size());
  size_t up_store_count = 0;
  for (const auto& [id, store] : input.stores) {
    const ServerIndex server = GetIndex(server_indexes, store.server);
    store_indexes_[id] = stores.size();
    servers[server].stores.push_back(stores.size());
    stores.push_back({.id = id,
                      .server = server,
                      .is_up = store.is_up,
                      .is_leaving = store.IsEvacuated(),
                      .capacity = static_cast<double>(store.capacity_bytes),
                      .utilization = store.utilization,
                      .reported_bytes = static_cast<double>(store.used_bytes - store.extra_bytes)});
    if (store.IsEvacuated()) {
      servers[server].leaving_capacity += stores.back().capacity;
      continue;
    }
    servers[server].capacity += stores.back().capacity;
    total_capacity += stores.back().capacity;
    if (!store.is_up) continue;
    mean_utilization += store.utilization;
    ++up_store_count;
  }
  mean_utilization /= static_cast<double>(std::max<size_t>(up_store_count, 1));

  for (const auto& [id, count] : input.store_slot_counts) {
    stores[GetIndex(store_indexes_, id)].slot_count = static_cast<int>(count);
  }
  for (const auto& [id, bytes] : input.store_slot_bytes) {
    stores[GetIndex(store_indexes_, id)].planned_bytes = static_cast<double>(bytes);
  }

  std::vector<uint32_t> racks;
  for (const Server& server : servers) {
    if (server.capacity > 0) racks.push_back(server.rack);
  }
  server_count = racks.size();
  std::sort(racks.begin(), racks.end());
  rack_count = std::unique(racks.begin(), racks.end()) - racks.begin();

  rings.reserve(input.ring_templates.size());
  for (const auto& [id, members] : input.ring_templates) {
    Ring& ring = rings.emplace_back(Ring{.id = id, .servers = members});
    for (ServerIndex& server : ring.servers) server = GetIndex(server_indexes, server);
  }
}

ClusterModel ClusterModel::BuildForNewDisk(const PlacementInput& input, uint32_t new_slot_count) {
  ClusterModel model(input);
  double slot_count = new_slot_count;
  double bytes = 0;
  for (const Store& store : model.stores) {
    slot_count += store.slot_count;
    bytes += store.planned_bytes;
  }
  // A new disk is empty now, but is expected to grow like the others.
  model.slot_allowance =
      ComputeAllowance(model.total_capacity, bytes, slot_count) + bytes / slot_count;
  model.SetStoreLoads();
  model.SummarizeServers();
  return model;
}

ClusterModel ClusterModel::BuildForMoves(const PlacementInput& input) {
  ClusterModel model(input);
  for (const auto& [id, count] : input.active_copy_counts) {
    if (input.stores.contains(id)) model.stores[model.store_indexes_[id]].copy_count = count;
  }
  for (Store& store : model.stores)
    store.is_blocked_target = input.blocked_targets.contains(store.id);
  for (const auto& [id, segments] : input.busy_segments) {
    if (!input.stores.contains(id)) continue;
    for (const auto& [segment, part] : segments)
      model.stores[model.store_indexes_[id]].busy_utilization += part;
  }
  model.AddDisks(input);
  model.SetStoreLoads();
  for (Server& server : model.servers) server.positions.reserve(kMaxScatterWidth);
  for (RingIndex ring = 0; ring < model.rings.size(); ++ring) model.AddRingPositions(ring);
  model.SummarizeServers();
  model.BuildGraph();
  return model;
}

void ClusterModel::AddDisks(const PlacementInput& input) {
  const std::vector<RingIndex> ring_indexes = [&] {
    std::vector<RingIndex> table = MakeIndexTable(input.ring_templates);
    for (RingIndex ring = 0; ring < rings.size(); ++ring) table[rings[ring].id] = ring;
    return table;
  }();
  double bytes = 0;
  double slot_count = 0;
  for (const auto& [id, members] : input.template_disks) {
    rings[GetIndex(ring_indexes, id)].disks.reserve(members.size());
  }
  disks.reserve(input.disks.size());
  for (const auto& [id, disk] : input.disks) {
    const double disk_bytes = disk.copy_count * static_cast<double>(disk.used_bytes);
    const auto disk_slot_count = static_cast<double>(disk.slots.size());
    const RingIndex ring = GetIndex(ring_indexes, disk.ring_template);
    rings[ring].disks.push_back(disks.size());
    disks.push_back(
        {.id = id,
         .ring = ring,
         .original = &disk,
         .slot_bytes = disk.GetSlotBytes(),
         .third_copy_bytes = disk.copy_count > kMinCopyCount ? disk.GetSegmentBytes() : 0});
    bytes += disk_bytes;
    slot_count += disk_slot_count;
  }
  for (Ring& ring : rings) SummarizeRing(ring);

  slot_allowance = ComputeAllowance(total_capacity, bytes, slot_count);
  const double total_load = bytes + slot_allowance * slot_count;
  for (Disk& disk : disks) {
    disk.slot_load = disk.slot_bytes + slot_allowance;
    rings[disk.ring].load += disk.slot_load;
    load_granularity += static_cast<double>(disk.original->slots.size()) * disk.slot_load *
                        disk.slot_load / total_load;
  }
}

void ClusterModel::SetStoreLoads() {
  for (Store& store : stores) store.load = store.planned_bytes + slot_allowance * store.slot_count;
}

void ClusterModel::SummarizeServers() {
  double total_load = 0;
  double slot_count = 0;
  for (Server& server : servers) {
    SummarizeServer(server);
    total_load += server.load;
    slot_count += server.slot_count;
  }
  mean_slot_density = slot_count / std::max(total_capacity, 1.0);
  mean_density = total_load / std::max(total_capacity, 1.0);
}

void ClusterModel::BuildGraph() {
  graph = NeighborGraph(servers.size(), GetPositionBudget());
  for (const Ring& ring : rings) AddRingEdges(ring);
}

}  // namespace petal::planner
