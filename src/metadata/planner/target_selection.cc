#include "metadata/planner/target_selection.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "metadata/planner/home_spread.h"

namespace petal::planner {
namespace {

// The cost of each existing edge to a neighbor, as a fraction of the position's load.
constexpr double kRepeatedEdgeCost = 0.5;
// Load that a server received in this plan counts this many more times, so that a rebuild has many
// targets even if one server is empty.
constexpr double kReceivedLoadCost = 3;
// The same for the load of a repair, which lasts as long as its busiest device or server takes.
// The repair of one position then outweighs the load of a full server.
constexpr double kRepairLoadCost = 32;

// Returns a value in [0, 1) that breaks ties differently at each position.
double HashCandidate(TemplateId ring, uint32_t slot, ServerIndex server) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  uint64_t hash = (uint64_t{ring} << 42 ^ uint64_t{slot} << 32 ^ server) * kMultiplier;
  hash = (hash ^ hash >> 32) * kMultiplier;
  return static_cast<double>(static_cast<uint32_t>(hash >> 32)) * 0x1p-32;
}

void AddWidthPenalty(const ClusterModel& model, Neighbors neighbors, ServerIndex source,
                     ServerIndex target, Penalty& penalty) {
  const auto widths = model.graph.PredictWidths(neighbors, source, target);
  int width = std::max(widths.target, widths.neighbor);
  // The first server of a new ring needs spare scatter width for two edges, or the ring may not
  // close.
  if (neighbors.left == kNoServer && neighbors.right == kNoServer) {
    width = model.graph.GetWidth(target) + 2;
  }
  penalty.exceeds_max_width = width > static_cast<int>(kMaxScatterWidth);
  penalty.exceeds_max_width_with_two_racks = penalty.exceeds_max_width && model.rack_count == 2;
  penalty.exceeds_preferred_width = width > kPreferredScatterWidth;
}

// One device of a server, while slots are tentatively assigned to it.
struct StoreCandidate {
  StoreIndex store = 0;
  double load = 0;
  double inverse_capacity = 0;
  double free_bytes = 0;
  double added_load_factor = 1;
};
using StoreCandidates = absl::InlinedVector<StoreCandidate, 16>;

StoreCandidates ListCandidates(const ClusterModel& model, ServerIndex server,
                               Eligibility eligibility) {
  StoreCandidates candidates;
  for (const StoreIndex index : model.servers[server].stores) {
    const Store& store = model.stores[index];
    const double free_bytes = model.GetFreeBytes(store, eligibility);
    if (free_bytes >= 0) candidates.push_back({index, store.load, 1 / store.capacity, free_bytes});
  }
  return candidates;
}

std::optional<StoreIndex> AssignSlot(StoreCandidates& candidates, double load, double bytes,
                                     absl::FunctionRef<bool(StoreIndex)> filter) {
  StoreCandidate* best = nullptr;
  double best_density = 0;
  for (StoreCandidate& candidate : candidates) {
    const double density = (candidate.load + load / 2) * candidate.inverse_capacity;
    if (candidate.free_bytes < bytes || (best != nullptr && density >= best_density) ||
        !filter(candidate.store)) {
      continue;
    }
    best = &candidate;
    best_density = density;
  }
  if (best == nullptr) return std::nullopt;
  best->load += best->added_load_factor * load;
  best->free_bytes -= bytes;
  return best->store;
}

// Returns the bytes of `slot` once its position is on `server`. Adjusts the `candidates` of that
// server for the third homes that their other slots then gain or lose.
double ApplyHomeShift(const ClusterModel& model, DiskSlot slot, ServerIndex server,
                      StoreCandidates& candidates) {
  const Disk& disk = model.disks[slot.disk];
  if (disk.third_copy_bytes == 0 || model.rings[disk.ring].servers[slot.slot] == server) {
    return model.GetBytes(slot);
  }
  const auto add_bytes = [&](std::optional<uint32_t> home, double bytes) {
    if (!home) return;
    auto* candidate =
        std::ranges::find(candidates, model.GetStore({slot.disk, *home}), &StoreCandidate::store);
    if (candidate == candidates.end()) return;
    candidate->load += bytes;
    candidate->free_bytes -= bytes;
  };
  const HomeShift shift = PredictHomeShift(model, {disk.ring, slot.slot}, server);
  for (const auto& [old_slot, new_slot] : shift.moved_homes) {
    add_bytes(old_slot, -disk.third_copy_bytes);
    add_bytes(new_slot, disk.third_copy_bytes);
  }
  return disk.third_copy_bytes * shift.segment_count;
}

}  // namespace

std::optional<ServerChoice> ChooseServer(const ClusterModel& model, const ServerRequest& request,
                                         ServerFilter filter) {
  const Ring& ring = model.rings[request.position.ring];
  const uint32_t slot = request.position.slot;
  const ServerIndex source = ring.servers[slot];
  const Neighbors neighbors = GetNeighbors(ring.servers, slot);
  const Neighbors vertices = {model.GetVertex(neighbors.left), model.GetVertex(neighbors.right)};
  std::vector<uint16_t> position_counts(model.servers.size());
  for (const ServerIndex member : ring.servers) {
    if (member != kNoServer) ++position_counts[member];
  }
  // A server may already hold the position's three-copy segments, as their third home.
  const double min_bytes = std::max(
      0.0, request.bytes - request.third_copy_bytes * ring.third_homes.CountSlotSegments(slot));
  // Where every server is a source, the balance matters more.
  const double repair_cost =
      request.is_repair && model.server_count > kMaxScatterWidth
          ? kRepairLoadCost * static_cast<double>(model.server_count) / model.total_capacity
          : 0;

  std::optional<ServerChoice> best;
  double best_cost = 0;
  for (ServerIndex index = 0; index < model.servers.size(); ++index) {
    const Server& server = model.servers[index];
    if (server.free_bytes[request.eligibility] < min_bytes || index == source ||
        index == neighbors.left || index == neighbors.right) {
      continue;
    }
    double cost = (server.load + kReceivedLoadCost * server.received_load +
                   request.load * (0.5 + 1e-3 * HashCandidate(ring.id, slot, index))) /
                  server.capacity;
    cost += repair_cost * server.repair_load;
    if (best && best->penalty == Penalty{} && cost >= best_cost) continue;
    Penalty penalty = {
        .is_down =
            server.free_bytes[kRequired]<min_bytes, .rack_conflict_count = model.rack_count> 1
                ? CountRackConflicts(model, request.position, index)
                : 0,
        .exceeds_ring_share = HasRingShare(model, ring, server, position_counts[index])};
    const auto is_better = [&] {
      return !best || std::tie(penalty, cost) < std::tie(best->penalty, best_cost);
    };
    // The third homes and the graph lookups are the expensive part, and can only make a candidate
    // worse.
    if (!is_better() || !filter(index)) continue;
    const HomeShift shift = PredictHomeShift(model, request.position, index);
    const double bytes =
        min_bytes + request.third_copy_bytes * std::max(0, static_cast<int>(kMinCopyCount) +
                                                               shift.deltas[1].third_home_count);
    if (server.free_bytes[request.eligibility] < bytes ||
        !HasSpaceForShift(model, shift, request.third_copy_bytes, request.eligibility)) {
      continue;
    }
    penalty.is_down = server.free_bytes[kRequired] < bytes;
    penalty.missing_server_count = shift.new_defects.missing_server_count;
    penalty.missing_rack_count = shift.new_defects.missing_rack_count;
    penalty.moved_home_count = static_cast<int>(shift.moved_homes.size());
    AddWidthPenalty(model, vertices, request.is_whole_position ? source : kNoServer, index,
                    penalty);
    cost += kRepeatedEdgeCost * request.load / server.capacity *
            (model.graph.GetMultiplicity(vertices.left, index) +
             model.graph.GetMultiplicity(vertices.right, index));
    if (!is_better()) continue;
    best = {.server = index, .penalty = penalty};
    best_cost = cost;
  }
  return best;
}

std::optional<StoreIndex> ChooseStore(const ClusterModel& model, ServerIndex server, double load,
                                      double bytes, Eligibility eligibility,
                                      absl::FunctionRef<double(const Store&)> get_extra_load) {
  StoreCandidates candidates = ListCandidates(model, server, eligibility);
  for (StoreCandidate& candidate : candidates)
    candidate.load += get_extra_load(model.stores[candidate.store]);
  return AssignSlot(candidates, load, bytes, [](StoreIndex) { return true; });
}

std::optional<std::vector<StoreIndex>> ChooseStores(const ClusterModel& model, ServerIndex server,
                                                    std::span<const DiskSlot> slots,
                                                    Eligibility eligibility) {
  // Largest first: the small slots then level the devices.
  std::vector<size_t> order(slots.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(),
                           [&](size_t i) { return model.disks[slots[i].disk].slot_load; });
  StoreCandidates candidates = ListCandidates(model, server, eligibility);
  // Within a server, the replacement of a failed device is to get all of its slots.
  if (std::ranges::any_of(slots, [&](DiskSlot slot) {
        return model.IsLost(slot) && model.stores[model.GetStore(slot)].server != server;
      })) {
    for (StoreCandidate& candidate : candidates) {
      candidate.load += kRepairLoadCost * model.stores[candidate.store].repair_load;
      candidate.added_load_factor += kRepairLoadCost;
    }
  }
  std::vector<StoreIndex> targets(slots.size());
  for (const size_t i : order) {
    const double bytes = ApplyHomeShift(model, slots[i], server, candidates);
    const std::optional<StoreIndex> store =
        AssignSlot(candidates, bytes + model.slot_allowance, bytes, [&](StoreIndex index) {
          return eligibility != kOptional || !model.WouldOverload(model.stores[index], slots[i]);
        });
    if (!store) return std::nullopt;
    targets[i] = *store;
  }
  return targets;
}

bool WouldOverloadServer(const ClusterModel& model, std::span<const DiskSlot> slots,
                         ServerIndex server) {
  return std::ranges::any_of(slots, [&](DiskSlot slot) {
    return std::ranges::all_of(model.servers[server].stores, [&](StoreIndex store) {
      return model.WouldOverload(model.stores[store], slot);
    });
  });
}

int CountRackConflicts(const ClusterModel& model, Position position, ServerIndex server) {
  const Neighbors neighbors = GetNeighbors(model.rings[position.ring].servers, position.slot);
  int count = 0;
  for (const ServerIndex neighbor : {neighbors.left, neighbors.right}) {
    if (neighbor != kNoServer && model.servers[neighbor].rack == model.servers[server].rack) {
      ++count;
    }
  }
  return count;
}

bool KeepsSeparation(const ClusterModel& model, Position position, ServerIndex server) {
  const HomeShift shift = PredictHomeShift(model, position, server);
  if (shift.new_defects > shift.old_defects) return false;
  const ServerIndex source = model.rings[position.ring].servers[position.slot];
  if (model.servers[source].rack == model.servers[server].rack) return true;
  // With two racks, a change of rack that keeps the count could reverse a step of rack repair.
  return model.rack_count > 2 &&
         CountRackConflicts(model, position, server) <= CountRackConflicts(model, position, source);
}

bool HasRingShare(const ClusterModel& model, const Ring& ring, const Server& server,
                  size_t position_count) {
  return static_cast<double>(position_count) * model.total_capacity >=
         static_cast<double>(ring.servers.size()) * server.capacity;
}

}  // namespace petal::planner
