#include "metadata/planner/cluster_model.h"

#include <algorithm>
#include <utility>

namespace petal::planner {
namespace {

// Each position gives a server two neighbors; 14 leave slack below kMaxScatterWidth.
constexpr size_t kPositionsPerServer = 14;
// In a small cluster the scatter width cannot bind, and more templates balance better.
constexpr size_t kMinPositionBudget = 512;

// A device takes no optional move if its utilization exceeds both the floor and the mean plus the
// margin. These are below the thresholds at which a device sheds slots.
constexpr double kTargetUtilizationFloor = 0.5;
constexpr double kTargetUtilizationMargin = 0.1;

// A device is hot if its utilization exceeds both the floor and the mean plus the margin.
constexpr double kHotUtilizationFloor = 0.7;
constexpr double kHotUtilizationMargin = 0.2;

}  // namespace

size_t ClusterModel::GetPositionBudget() const {
  return std::max(kPositionsPerServer * server_count, kMinPositionBudget);
}

size_t ClusterModel::GetPositionCount() const {
  size_t position_count = 0;
  for (const Ring& ring : rings) position_count += ring.servers.size();
  return position_count;
}

StoreIndex ClusterModel::GetStore(DiskSlot slot) const {
  const Disk& disk = disks[slot.disk];
  return store_indexes_[(disk.new_slots.empty() ? disk.original->slots
                                                : disk.new_slots)[slot.slot]];
}

bool ClusterModel::IsLost(DiskSlot slot) const {
  const Store& store = stores[GetStore(slot)];
  return store.is_leaving && !store.is_up;
}

uint32_t ClusterModel::CountSegments(DiskSlot slot) const {
  const Disk& disk = disks[slot.disk];
  if (disk.original->copy_count == kMinCopyCount) return kMinCopyCount;
  return rings[disk.ring].third_homes.CountSlotSegments(slot.slot);
}

double ClusterModel::GetBytes(DiskSlot slot) const {
  const Disk& disk = disks[slot.disk];
  return disk.third_copy_bytes == 0 ? disk.slot_bytes : disk.third_copy_bytes * CountSegments(slot);
}

double ClusterModel::GetPositionLoad(Position position) const {
  const Ring& ring = rings[position.ring];
  const double segment_count = ring.third_homes.CountSlotSegments(position.slot);
  return ring.load + ring.third_copy_bytes * (segment_count - kMaxCopyCount);
}

double ClusterModel::GetPositionBytes(Position position) const {
  return GetPositionLoad(position) -
         slot_allowance * static_cast<double>(rings[position.ring].disks.size());
}

double ClusterModel::GetUtilization(DiskSlot slot) const {
  const Disk& disk = disks[slot.disk];
  const auto segments = input_->busy_segments.find(disk.original->slots[slot.slot]);
  if (segments == input_->busy_segments.end()) return 0;
  double utilization = 0;
  for (const auto& [id, part] : segments->second) {
    if (id.disk != disk.id || id.index >= disk.original->slots.size()) continue;
    if (std::ranges::count(disk.original->GetHomeSlots(id.index), slot.slot) != 0)
      utilization += part;
  }
  return utilization;
}

bool ClusterModel::IsHot(double utilization) const {
  return utilization > kHotUtilizationFloor &&
         utilization > mean_utilization + kHotUtilizationMargin;
}

bool ClusterModel::WouldOverload(const Store& store, DiskSlot slot) const {
  const double utilization = GetUtilization(slot);
  return utilization > 0 &&
         IsHot(std::max(store.utilization, store.busy_utilization) + utilization);
}

double ClusterModel::GetFreeBytes(const Store& store, Eligibility eligibility) const {
  if (store.is_leaving || store.capacity == 0 || (eligibility != kLastResort && !store.is_up)) {
    return -1;
  }
  if (eligibility == kOptional && store.utilization > kTargetUtilizationFloor &&
      store.utilization > mean_utilization + kTargetUtilizationMargin) {
    return -1;
  }
  return (eligibility == kOptional ? kMaxOptionalFill : max_fill_) * store.capacity -
         std::max(store.planned_bytes, store.reported_bytes);
}

void ClusterModel::SetMaxFill(double max_fill) {
  if (std::exchange(max_fill_, max_fill) != max_fill) SummarizeServers();
}

void ClusterModel::LimitPlannedBytesToReports() {
  for (Store& store : stores)
    store.planned_bytes = std::min(store.planned_bytes, store.reported_bytes);
  SummarizeServers();
}

ServerIndex ClusterModel::GetVertex(ServerIndex server) const {
  return server != kNoServer && servers[server].capacity > 0 ? server : kNoServer;
}

void ClusterModel::SummarizeServer(Server& server) {
  double load = 0;
  std::array<double, 3> free_bytes = {-1, -1, -1};
  server.is_busy = false;
  server.slot_count = 0;
  for (const StoreIndex index : server.stores) {
    const Store& store = stores[index];
    load += store.load;
    server.slot_count += store.slot_count;
    server.has_leaving_store |= store.is_leaving;
    server.is_busy |= !store.is_leaving && (!store.is_up || store.IsBusy());
    for (const Eligibility eligibility : {kLastResort, kRequired, kOptional}) {
      const double bytes = GetFreeBytes(store, eligibility);
      if (bytes >= 0) free_bytes[eligibility] = std::max(free_bytes[eligibility], 0.0) + bytes;
    }
  }
  server.load = load;
  server.free_bytes = free_bytes;
}

void ClusterModel::AddRepairLoad(StoreIndex store, double load) {
  stores[store].repair_load += load;
  servers[stores[store].server].repair_load += load;
}

void ClusterModel::MoveSlots(std::span<const DiskSlot> slots, std::span<const StoreIndex> targets) {
  absl::InlinedVector<ServerIndex, 4> changed_servers;
  for (size_t i = 0; i < slots.size(); ++i) {
    Disk& disk = disks[slots[i].disk];
    Store& source = stores[GetStore(slots[i])];
    Store& target = stores[targets[i]];
    for (const auto& [store, sign] : {std::pair(&source, -1), std::pair(&target, 1)}) {
      store->slot_count += sign;
      store->busy_utilization += sign * GetUtilization(slots[i]);
      store->AddBytes(sign * GetBytes(slots[i]), sign * GetLoad(slots[i]));
      store->copy_count += CountSegments(slots[i]);
      if (std::ranges::count(changed_servers, store->server) == 0) {
        changed_servers.push_back(store->server);
      }
    }
    servers[target.server].received_load += disk.slot_load;
    if (IsLost(slots[i])) AddRepairLoad(targets[i], GetLoad(slots[i]));
    if (disk.new_slots.empty()) disk.new_slots = disk.original->slots;
    disk.new_slots[slots[i].slot] = target.id;
  }
  move_count_ += slots.size();
  for (const ServerIndex server : changed_servers) SummarizeServer(servers[server]);
}

void ClusterModel::UpdateEdges(Position position, int delta) {
  const Ring& ring = rings[position.ring];
  const Neighbors neighbors = GetNeighbors(ring.servers, position.slot);
  for (const ServerIndex neighbor : {neighbors.left, neighbors.right}) {
    graph.UpdateEdge(GetVertex(ring.servers[position.slot]), GetVertex(neighbor), delta);
  }
}

void ClusterModel::SetServer(Position position, ServerIndex server) {
  Ring& ring = rings[position.ring];
  ServerIndex& member = ring.servers[position.slot];
  UpdateEdges(position, -1);
  if (member != kNoServer) std::erase(servers[member].positions, position);
  member = server;
  if (server != kNoServer) servers[server].positions.push_back(position);
  UpdateEdges(position, 1);
  ring.is_changed = true;
  if (ring.copy_count > kMinCopyCount && !ring.disks.empty()) ShiftThirdHomes(ring);
}

ThirdHomes ClusterModel::FindRingThirdHomes(const Ring& ring) const {
  if (ring.copy_count == kMinCopyCount) return {};
  return {static_cast<uint32_t>(ring.servers.size()),
          [&](uint32_t slot) { return LocateServer(ring.servers[slot], slot); }};
}

void ClusterModel::SummarizeRing(Ring& ring) const {
  ring.copy_count = kMinCopyCount;
  ring.third_copy_bytes = 0;
  for (const DiskIndex disk : ring.disks) {
    ring.copy_count = std::max(ring.copy_count, disks[disk].original->copy_count);
    ring.third_copy_bytes += disks[disk].third_copy_bytes;
  }
  ring.third_homes = FindRingThirdHomes(ring);
}

void ClusterModel::ShiftThirdHomes(Ring& ring) {
  const ThirdHomes old_homes = std::exchange(ring.third_homes, FindRingThirdHomes(ring));
  for (uint32_t slot = 0; slot < ring.servers.size(); ++slot) {
    const int added_count = static_cast<int>(ring.third_homes.CountSlotSegments(slot)) -
                            static_cast<int>(old_homes.CountSlotSegments(slot));
    if (added_count == 0) continue;
    for (const DiskIndex disk : ring.disks) {
      const double bytes = added_count * disks[disk].third_copy_bytes;
      stores[GetStore({disk, slot})].AddBytes(bytes, bytes);
    }
    SummarizeServer(servers[ring.servers[slot]]);
  }
}

void ClusterModel::AddRingEdges(const Ring& ring) {
  ServerIndex previous = ring.servers.back();
  for (const ServerIndex server : ring.servers) {
    graph.UpdateEdge(GetVertex(previous), GetVertex(server), 1);
    previous = server;
  }
}

void ClusterModel::AddRingPositions(RingIndex ring) {
  for (uint32_t slot = 0; slot < rings[ring].servers.size(); ++slot) {
    servers[rings[ring].servers[slot]].positions.push_back({ring, slot});
  }
}

RingIndex ClusterModel::SplitRing(RingIndex ring, std::span<const DiskIndex> moved_disks) {
  const RingIndex new_ring = rings.size();
  Ring copy = {.id = GetUnusedTemplateId(),
               .servers = rings[ring].servers,
               .disks = {moved_disks.begin(), moved_disks.end()},
               .is_changed = true};
  for (const DiskIndex disk : copy.disks) {
    disks[disk].ring = new_ring;
    copy.load += disks[disk].slot_load;
  }
  rings[ring].load -= copy.load;
  std::erase_if(rings[ring].disks, [&](DiskIndex disk) { return disks[disk].ring != ring; });
  SummarizeRing(rings[ring]);
  SummarizeRing(copy);
  rings.push_back(std::move(copy));
  AddRingEdges(rings.back());
  AddRingPositions(new_ring);
  return new_ring;
}

PlacementChange ClusterModel::BuildChange() const {
  PlacementChange change;
  for (const Ring& ring : rings) {
    if (!ring.is_changed) continue;
    std::vector<ServerId>& members = change.ring_templates[ring.id];
    for (const ServerIndex server : ring.servers) members.push_back(servers[server].id);
  }
  for (const Disk& disk : disks) {
    const TemplateId ring_template = rings[disk.ring].id;
    if (ring_template != disk.original->ring_template) {
      change.disk_templates[disk.id] = ring_template;
    }
    for (uint32_t slot = 0; slot < disk.new_slots.size(); ++slot) {
      if (disk.new_slots[slot] == disk.original->slots[slot]) continue;
      change.slot_moves.push_back({.disk = disk.id, .slot = slot, .store = disk.new_slots[slot]});
    }
  }
  return change;
}

}  // namespace petal::planner
