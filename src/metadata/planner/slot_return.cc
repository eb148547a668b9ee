// PlanReturn: reverses the moves off devices that have come back.

#include <algorithm>

#include "metadata/placement.h"
#include "metadata/planner/position_moves.h"

namespace petal {
namespace planner {
namespace {

void ReturnPosition(ClusterModel& model, Position position, const FormerHomes& former_homes) {
  std::vector<DiskSlot> slots;
  std::vector<StoreIndex> targets;
  std::vector<DiskSlot> other_slots;
  for (const DiskSlot slot : ListSlots(model, position)) {
    const auto home = former_homes.find({model.disks[slot.disk].id, slot.slot});
    if (home != former_homes.end()) {
      const StoreIndex target = model.GetStoreIndex(home->second);
      if (targets.empty() || model.stores[target].server == model.stores[targets[0]].server) {
        slots.push_back(slot);
        targets.push_back(target);
        continue;
      }
    }
    other_slots.push_back(slot);
  }
  if (slots.empty()) return;
  const ServerIndex server = model.stores[targets[0]].server;
  const Ring& ring = model.rings[position.ring];
  if (ring.servers[position.slot] != server) {
    const Neighbors neighbors = GetNeighbors(ring.servers, position.slot);
    const auto other_targets = ChooseStores(model, server, other_slots, kRequired);
    if (server == neighbors.left || server == neighbors.right || !other_targets ||
        WouldLoseHomes(model, position, ListSlots(model, position), server)) {
      return;
    }
    model.SetServer(position, server);
    model.MoveSlots(other_slots, *other_targets);
  }
  model.MoveSlots(slots, targets);
}

}  // namespace
}  // namespace planner

PlacementChange PlanReturn(const PlacementInput& input, const FormerHomes& former_homes) {
  if (former_homes.empty()) return {};
  auto model = planner::ClusterModel::BuildForMoves(input);
  for (planner::RingIndex ring = 0; ring < model.rings.size(); ++ring) {
    for (uint32_t slot = 0; slot < model.rings[ring].servers.size(); ++slot) {
      if (model.GetMoveCount() >= planner::kMaxMovesPerCall) break;
      planner::ReturnPosition(model, {ring, slot}, former_homes);
    }
  }
  return model.BuildChange();
}

}  // namespace petal
