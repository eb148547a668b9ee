#include <algorithm>
#include <optional>

#include "metadata/planner/position_moves.h"
#include "metadata/planner/rebalancing.h"

namespace petal::planner {
namespace {

// Once kStoreTolerance is exceeded, the moves of that step continue down to this fraction.
constexpr double kStoreGoalTolerance = 0.10;
// Below this fill, a device with its share of the slots has this wider tolerance for its bytes.
constexpr double kMaxUnevenFill = 0.70;
constexpr double kUnevenTolerance = 0.50;

bool IsUsable(const Store& store) {
  return store.is_up && !store.is_leaving && store.capacity > 0 && !store.IsBusy();
}

// Makes the best move between `store` and a sibling. Returns false if there is none.
bool MoveBestSlot(ClusterModel& model, StoreIndex store, bool is_source) {
  const Server& server = model.servers[model.stores[store].server];
  std::optional<StoreIndex> target = store;
  if (is_source) target = ChooseStore(model, model.stores[store].server, 0, 0, kOptional);
  if (!target || !IsUsable(model.stores[*target])) return false;
  const double free_bytes = model.GetFreeBytes(model.stores[*target], kOptional);

  std::optional<DiskSlot> best;
  double best_gain = 0;
  for (const Position position : server.positions) {
    for (const DiskIndex index : model.rings[position.ring].disks) {
      const DiskSlot slot = {index, position.slot};
      const StoreIndex source = model.GetStore(slot);
      if ((is_source && source != store) || !IsUsable(model.stores[source]) ||
          model.GetBytes(slot) > free_bytes || model.WouldOverload(model.stores[*target], slot)) {
        continue;
      }
      const double gain =
          ComputeGain(model.stores[source], model.stores[*target], model.GetLoad(slot));
      const double share = server.load / server.capacity * model.stores[source].capacity;
      const double remaining_load = model.stores[source].load - model.GetLoad(slot);
      if (gain <= best_gain ||
          (remaining_load < share &&
           IsOutsideTolerance(model, remaining_load, share, kStoreGoalTolerance))) {
        continue;
      }
      best = slot;
      best_gain = gain;
    }
  }
  if (best) model.MoveSlots({&*best, 1}, {&*target, 1});
  return best.has_value();
}

}  // namespace

void BalanceStores(ClusterModel& model, BalancingMode mode) {
  // Each search takes O(slots of the server).
  constexpr int kMaxSearchesPerStep = 1024;
  int search_count = 0;
  for (const Server& server : model.servers) {
    if (server.capacity == 0 || IsUnbalanced(model, server) != (mode == BalancingMode::kRelaxed)) {
      continue;
    }
    for (const StoreIndex index : server.stores) {
      const Store& store = model.stores[index];
      const double share = server.load / server.capacity * store.capacity;
      const double slot_share = server.slot_count / server.capacity * store.capacity;
      const bool may_differ = model.are_sizes_changing ||
                              (store.planned_bytes < kMaxUnevenFill * store.capacity &&
                               !IsOutsideTolerance(model, store.load, share, kUnevenTolerance));
      double tolerance = kStoreTolerance;
      while (IsUsable(store) && IsOutsideTolerance(model, store.load, share, tolerance) &&
             !(may_differ &&
               IsDueToSlotSizes(store.load - share, store.slot_count, slot_share, tolerance))) {
        if (IsStepFull(model) || ++search_count > kMaxSearchesPerStep) return;
        if (!MoveBestSlot(model, index, store.load > share)) break;
        tolerance = kStoreGoalTolerance;
      }
    }
  }
}

}  // namespace petal::planner
