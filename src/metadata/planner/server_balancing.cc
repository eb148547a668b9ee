#include <algorithm>
#include <array>
#include <optional>

#include "metadata/planner/home_spread.h"
#include "metadata/planner/position_moves.h"
#include "metadata/planner/rebalancing.h"

namespace petal::planner {
namespace {

// Leaves a margin to the documented 10%.
constexpr double kServerTolerance = 0.07;
// A server keeps the share of its failed devices, up to this fraction of its remaining capacity.
// Passing it on would copy the data a second time, and a third time when they are replaced.
constexpr double kMaxCoveredFraction = 0.15;
// The pairs of servers that one pass examines, divided among the unbalanced servers.
constexpr size_t kMaxPairsPerPass = 16384;
// The scatter width that an empty server may reach with its first positions.
constexpr double kInitialScatterWidth = 4;
// Factors on the gain of a move; journal/placement.md has the effect of each.
constexpr double kUnbalancedStoreDiscount = 0.1;
constexpr double kLostNeighborDiscount = 0.6;

double GetShare(const ClusterModel& model, const Server& server) {
  return model.mean_density * server.capacity;
}

double GetRelativeLoad(const ClusterModel& model, ServerIndex server) {
  return model.servers[server].load / GetShare(model, model.servers[server]);
}

// Whether moving `load` takes neither server out of the tolerance on the opposite side.
bool AvoidsOvershoot(const ClusterModel& model, const Server& source, const Server& target,
                     double load) {
  const auto is_outside = [&](const Server& server, double new_load) {
    return IsOutsideTolerance(model, new_load, GetShare(model, server), kServerTolerance);
  };
  return (source.load - load >= GetShare(model, source) ||
          !is_outside(source, source.load - load)) &&
         (target.load + load <= GetShare(model, target) || !is_outside(target, target.load + load));
}

bool IsAllowedMove(const ClusterModel& model, Position position, ServerIndex target,
                   BalancingMode mode) {
  const Ring& ring = model.rings[position.ring];
  const ServerIndex source = ring.servers[position.slot];
  const Neighbors neighbors = GetNeighbors(ring.servers, position.slot);
  if (target == neighbors.left || target == neighbors.right ||
      !KeepsSeparation(model, position, target)) {
    return false;
  }
  const Server& server = model.servers[target];
  const double load = model.GetPositionLoad(position);
  if (WouldOverloadServer(model, ListSlots(model, position), target) ||
      !HasSpaceForShift(model, PredictHomeShift(model, position, target), ring.third_copy_bytes,
                        kOptional)) {
    return false;
  }
  if (mode == BalancingMode::kStrict &&
      !AvoidsOvershoot(model, model.servers[source], server, load)) {
    return false;
  }
  const auto widths = model.graph.PredictWidths(
      {model.GetVertex(neighbors.left), model.GetVertex(neighbors.right)}, source, target);
  if (mode == BalancingMode::kRelaxed) {
    return std::max(widths.target, widths.neighbor) <= static_cast<int>(kMaxScatterWidth);
  }
  // A server gains neighbors in proportion to its load. A large server would otherwise reach the
  // maximum width long before its share.
  const double progress = std::min(1.0, (server.load + load) / GetShare(model, server));
  return widths.neighbor <= kPreferredScatterWidth &&
         widths.target <=
             kInitialScatterWidth + progress * (kMaxScatterWidth - kInitialScatterWidth) &&
         !HasRingShare(model, ring, server, std::ranges::count(ring.servers, target));
}

// Whether the departure of `position` would leave the devices of its server so uneven that slots
// have to move between them.
bool UnbalancesStore(const ClusterModel& model, Position position) {
  const Ring& ring = model.rings[position.ring];
  const Server& server = model.servers[ring.servers[position.slot]];
  const double density = (server.load - model.GetPositionLoad(position)) / server.capacity;
  return std::ranges::any_of(server.stores, [&](StoreIndex index) {
    const Store& store = model.stores[index];
    double load = store.load;
    for (const DiskIndex disk : ring.disks) {
      if (model.GetStore({disk, position.slot}) == index)
        load -= model.GetLoad({disk, position.slot});
    }
    return !store.is_leaving &&
           IsOutsideTolerance(model, load, density * store.capacity, kStoreTolerance);
  });
}

// Returns a factor of at most 1 for the side effects of taking `position` from its server.
double ComputeDiscount(const ClusterModel& model, Position position) {
  const Ring& ring = model.rings[position.ring];
  const Neighbors neighbors = GetNeighbors(ring.servers, position.slot);
  double discount = UnbalancesStore(model, position) ? kUnbalancedStoreDiscount : 1;
  for (const ServerIndex neighbor : {neighbors.left, neighbors.right}) {
    if (model.graph.GetMultiplicity(neighbor, ring.servers[position.slot]) == 1) {
      discount *= kLostNeighborDiscount;
    }
  }
  return discount;
}

// As ComputeGain. A move that shifts third homes copies more than the position, and changes the
// load of other servers too.
double ComputeMoveGain(const ClusterModel& model, Position position, ServerIndex target,
                       BalancingMode mode) {
  const Ring& ring = model.rings[position.ring];
  const ServerIndex source = ring.servers[position.slot];
  const HomeShift shift = PredictHomeShift(model, position, target);
  if (shift.moved_homes.empty()) {
    return ComputeGain(model.servers[source], model.servers[target],
                       model.GetPositionLoad(position));
  }
  if (mode == BalancingMode::kStrict) return 0;
  const double two_copy_load = ring.load - ring.third_copy_bytes;
  double gain = 0;
  double min_gain = 0;
  for (const auto [index, third_home_count] : shift.deltas) {
    const Server& server = model.servers[index];
    double added_load = third_home_count * ring.third_copy_bytes;
    if (index == source) added_load -= two_copy_load;
    if (index == target) added_load += two_copy_load;
    gain -= (2 * server.load + added_load) * added_load / server.capacity;
    min_gain += (kMinGapRatio - 1) * added_load * added_load / server.capacity;
  }
  return gain > min_gain ? gain : 0;
}

// Moves the position of `source` that improves the balance most. Returns false if there is none.
bool MoveBestPosition(ClusterModel& model, ServerIndex source, ServerIndex target,
                      BalancingMode mode) {
  const double free_bytes = model.servers[target].free_bytes[kOptional];
  std::optional<Position> best;
  double best_gain = 0;
  for (const Position position : model.servers[source].positions) {
    const double gain = ComputeMoveGain(model, position, target, mode);
    const double bytes = model.GetPositionBytes(position);
    if (gain <= best_gain || bytes > free_bytes || !IsAllowedMove(model, position, target, mode)) {
      continue;
    }
    const double preference = gain * ComputeDiscount(model, position);
    if (preference <= best_gain) continue;
    best = position;
    best_gain = preference;
  }
  return best && MoveToServer(model, *best, ListSlots(model, *best), target, kOptional);
}

// Makes one move between `server` and a partner, trying the most distant load first. `by_load`
// lists the servers in ascending order of relative load.
bool MoveWithPartner(ClusterModel& model, ServerIndex server, std::span<const ServerIndex> by_load,
                     size_t max_partner_count, BalancingMode mode) {
  const bool is_source = GetRelativeLoad(model, server) > 1;
  // Racks may rule out every partner in other racks, so those in the same rack count separately.
  std::array<size_t, 2> partner_counts = {};
  for (size_t i = 0; i < by_load.size(); ++i) {
    const ServerIndex partner = by_load[is_source ? i : by_load.size() - 1 - i];
    if (partner == server) break;
    const ServerIndex target = is_source ? partner : server;
    if (model.servers[partner].is_busy || model.servers[target].free_bytes[kOptional] < 0) continue;
    if (mode == BalancingMode::kStrict && (GetRelativeLoad(model, partner) > 1) == is_source) break;
    const bool is_same_rack = model.servers[partner].rack == model.servers[server].rack;
    if (++partner_counts[is_same_rack ? 1 : 0] > max_partner_count) continue;
    if (MoveBestPosition(model, is_source ? server : partner, target, mode)) return true;
  }
  return false;
}

// An insertion sort, which takes O(servers) after a move has changed two loads.
void RestoreOrder(const ClusterModel& model, std::span<ServerIndex> by_load) {
  for (size_t i = 1; i < by_load.size(); ++i) {
    for (size_t j = i;
         j > 0 && GetRelativeLoad(model, by_load[j]) < GetRelativeLoad(model, by_load[j - 1]);
         --j) {
      std::swap(by_load[j], by_load[j - 1]);
    }
  }
}

}  // namespace

bool IsUnbalanced(const ClusterModel& model, const Server& server) {
  if (server.capacity == 0) return false;
  const double share = GetShare(model, server);
  const double covered_capacity =
      std::min(server.leaving_capacity, kMaxCoveredFraction * server.capacity);
  const double max_share = share + model.mean_density * covered_capacity;
  return IsOutsideTolerance(model, server.load, std::clamp(server.load, share, max_share),
                            kServerTolerance) &&
         !(model.are_sizes_changing &&
           IsDueToSlotSizes(server.load - share, server.slot_count,
                            model.mean_slot_density * server.capacity, kServerTolerance));
}

bool KeepsFailedShare(const ClusterModel& model, const Server& server) {
  return server.capacity > 0 && server.leaving_capacity > 0 &&
         server.load > GetShare(model, server) &&
         IsOutsideTolerance(model, server.load, GetShare(model, server), kServerTolerance);
}

void BalanceServers(ClusterModel& model, BalancingMode mode) {
  std::vector<ServerIndex> by_load;
  std::vector<ServerIndex> pending;
  for (ServerIndex server = 0; server < model.servers.size(); ++server) {
    if (model.servers[server].capacity == 0 || model.servers[server].is_busy) continue;
    by_load.push_back(server);
    if (IsUnbalanced(model, model.servers[server])) pending.push_back(server);
  }
  // The excess of an overloaded server should go to an underloaded one, even if that is busy now.
  // Sent to an average server, it would have to move again.
  const auto is_underloaded = [&](const Server& server) {
    return server.free_bytes[kOptional] >= 0 && server.load < GetShare(model, server) &&
           IsUnbalanced(model, server);
  };
  if (mode == BalancingMode::kStrict && std::ranges::any_of(model.servers, is_underloaded)) {
    std::erase_if(pending, [&](ServerIndex server) { return GetRelativeLoad(model, server) > 1; });
  }
  if (pending.empty()) return;
  const size_t max_partner_count = kMaxPairsPerPass / pending.size() + 1;
  const auto get_relative_load = [&](ServerIndex server) { return GetRelativeLoad(model, server); };
  std::ranges::stable_sort(pending, std::greater(), [&](ServerIndex server) {
    return std::abs(get_relative_load(server) - 1);
  });
  std::ranges::stable_sort(by_load, std::less(), get_relative_load);

  // Each round gives every pending server one move, so that they all copy in parallel.
  while (!pending.empty()) {
    std::vector<ServerIndex> moved;
    for (const ServerIndex server : pending) {
      if (IsStepFull(model)) return;
      if (model.servers[server].is_busy || !IsUnbalanced(model, model.servers[server]) ||
          !MoveWithPartner(model, server, by_load, max_partner_count, mode)) {
        continue;
      }
      moved.push_back(server);
      RestoreOrder(model, by_load);
    }
    pending = std::move(moved);
  }
}

}  // namespace petal::planner
