#include <algorithm>
#include <map>

#include "metadata/planner/home_spread.h"
#include "metadata/planner/position_exchange.h"
#include "metadata/planner/position_moves.h"
#include "metadata/planner/rebalancing.h"

namespace petal::planner {
namespace {

// A hot device keeps this fraction of its share. The utilization is a long-term average that lags
// behind the moves, so without a floor the device would be emptied.
constexpr double kMinHotStoreShare = 0.7;
// Bounds the time of a step in a full cluster, where every device looks for a target in vain.
constexpr int kMaxServerSearchesPerStep = 256;

bool IsFilling(const Store& store, double max_fill = kMaxFill) {
  return std::max(store.planned_bytes, store.reported_bytes) > max_fill * store.capacity;
}

// Whether moving `slots` off `store` relieves it.
bool ShouldShed(const ClusterModel& model, const Store& store, std::span<const DiskSlot> slots) {
  double load = 0;
  double bytes = 0;
  for (const DiskSlot slot : slots) {
    load += model.GetLoad(slot);
    bytes += model.GetBytes(slot);
  }
  if (slots.empty() || store.IsBusy()) return false;
  return (IsFilling(store) && bytes > 0) ||
         (model.IsHot(store.utilization) &&
          store.load - load >= kMinHotStoreShare * model.mean_density * store.capacity);
}

std::vector<DiskSlot> ListSlotsOnStore(const ClusterModel& model, Position position,
                                       StoreIndex store) {
  std::vector<DiskSlot> slots = ListSlots(model, position);
  // The model underestimates a distant home, so it would overfill each device in turn.
  const bool is_distant_home = model.rings[position.ring].third_homes.IsDistantHome(position.slot);
  std::erase_if(slots, [&](DiskSlot slot) {
    return model.GetStore(slot) != store ||
           (is_distant_home && model.disks[slot.disk].third_copy_bytes > 0);
  });
  return slots;
}

// Returns the positions of the server of `store`, first those that cause most of its utilization.
std::vector<Position> ListBusiestPositions(const ClusterModel& model, StoreIndex store) {
  std::vector<Position> positions = model.servers[model.stores[store].server].positions;
  if (model.stores[store].busy_utilization == 0) return positions;
  std::ranges::stable_sort(positions, std::greater(), [&](Position position) {
    double utilization = 0;
    for (const DiskSlot slot : ListSlotsOnStore(model, position, store))
      utilization += model.GetUtilization(slot);
    return utilization;
  });
  return positions;
}

// The third homes that a move of `slots` shifts can return all data to the same server, or overfill
// another device, which would then shed it again.
bool RelievesServer(const ClusterModel& model, Position position, std::span<const DiskSlot> slots,
                    ServerIndex target) {
  const HomeShift shift = PredictHomeShift(model, position, target);
  std::map<StoreIndex, double> added_bytes;
  for (const auto& [old_slot, new_slot] : shift.moved_homes) {
    for (const DiskSlot slot : slots) {
      const double bytes = model.disks[slot.disk].third_copy_bytes;
      if (old_slot) added_bytes[model.GetStore({slot.disk, *old_slot})] -= bytes;
      if (new_slot && new_slot != slot.slot)
        added_bytes[model.GetStore({slot.disk, *new_slot})] += bytes;
    }
  }
  for (const auto& [store, bytes] : added_bytes) {
    if (bytes > 0 && bytes > model.GetFreeBytes(model.stores[store], kRequired)) return false;
  }
  return shift.deltas[0].third_home_count < static_cast<int>(kMinCopyCount) &&
         shift.new_defects.missing_server_count == 0;
}

void ShedToSiblings(ClusterModel& model, StoreIndex index) {
  const Store& store = model.stores[index];
  const Server& server = model.servers[store.server];
  if (server.free_bytes[kOptional] < 0) return;
  for (const Position position : ListBusiestPositions(model, index)) {
    for (const DiskSlot slot : ListSlotsOnStore(model, position, index)) {
      if (ShouldShed(model, store, {&slot, 1})) MoveToSibling(model, slot, kOptional);
    }
  }
}

void ShedToOtherServers(ClusterModel& model, StoreIndex index, int& search_count) {
  const Store& store = model.stores[index];
  for (const Position position : ListBusiestPositions(model, index)) {
    if (search_count >= kMaxServerSearchesPerStep) return;
    const std::vector<DiskSlot> slots = ListSlotsOnStore(model, position, index);
    if (!ShouldShed(model, store, slots)) continue;
    ++search_count;
    MoveToBestServer(model, position, slots, kOptional, [&](ServerIndex target) {
      return KeepsSeparation(model, position, target) &&
             RelievesServer(model, position, slots, target);
    });
  }
}

// Moves one position to any server that stays within `max_fill`, whatever its rack. It invalidates
// references into `model`.
void ShedFromOverfullStore(ClusterModel& model, StoreIndex index, double max_fill,
                           int& search_count) {
  std::vector<Position> positions = model.servers[model.stores[index].server].positions;
  std::erase_if(positions, [&](Position position) {
    return std::ranges::none_of(ListSlotsOnStore(model, position, index),
                                [&](DiskSlot slot) { return model.GetBytes(slot) > 0; });
  });
  const auto ends_search = [&](Position position) {
    const std::vector<DiskSlot> slots = ListSlotsOnStore(model, position, index);
    return ++search_count > kMaxServerSearchesPerStep ||
           MoveToSibling(
               model,
               std::ranges::max(slots, {}, [&](DiskSlot slot) { return model.GetBytes(slot); }),
               kRequired) ||
           MoveToBestServer(model, position, slots, kRequired, [&](ServerIndex target) {
             return RelievesServer(model, position, slots, target);
           });
  };
  model.SetMaxFill(max_fill);
  if (std::ranges::none_of(positions, ends_search)) {
    std::erase_if(positions, [&](Position position) {
      return model.rings[position.ring].copy_count > kMinCopyCount;
    });
    ShedByExchange(model, positions);
  }
  model.SetMaxFill(kMaxFill);
}

}  // namespace

void RelieveStore(ClusterModel& model, StoreIndex store, double max_fill) {
  int search_count = 0;
  ShedFromOverfullStore(model, store, max_fill, search_count);
}

void RelieveStores(ClusterModel& model) {
  int search_count = 0;
  int overfull_search_count = 0;
  for (StoreIndex index = 0; index < model.stores.size() && !IsStepFull(model); ++index) {
    const Store& store = model.stores[index];
    // While a copy is under way, the reported figures do not show its effect yet.
    if (!store.is_up || store.is_leaving || store.copy_count > 0 ||
        !(IsFilling(store) || store.is_blocked_target || model.IsHot(store.utilization))) {
      continue;
    }
    ShedToSiblings(model, index);
    if (store.copy_count == 0 && !model.servers[store.server].is_busy) {
      ShedToOtherServers(model, index, search_count);
    }
    // The copies to a blocked target or a device beyond kMaxEvacuationFill may never finish.
    if (store.copy_count == 0 &&
        (store.is_blocked_target || IsFilling(store, kMaxEvacuationFill)) &&
        overfull_search_count < kMaxServerSearchesPerStep) {
      ShedFromOverfullStore(model, index, kMaxEvacuationFill, overfull_search_count);
    }
  }
}

}  // namespace petal::planner
